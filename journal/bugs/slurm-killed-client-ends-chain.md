# SIGKILL of `run` ended the Slurm job

**Found by** a model that tested the deployment files on a real Slurm, and did not write them, as a lead.

**How it showed.** After `kill -9` of `run`, as by the OOM killer, the script exited with 137 and did not requeue.

**Cause.** The script took every exit status of `run` for the outcome of the job.

**Fix.** It replaces a client that a signal killed with `job attach`, and then suspends with `job suspend`.

**Rejected.** A second `run --resume`, which would undo an operator's suspension or resume a failed job. It is used only if
the script has not seen the job yet.

**Cost.** The Slurm output lacks what the workers printed in the gap.

**Test.** `killed_client_is_replaced`, in `deploy/tests/slurm_scenarios.py`.
