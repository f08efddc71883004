# A job that rewrote its state was requeued for ever

**Found by** a model that tested unmodified models, and did not write the code.

**How it showed.** A script wrote the same namelist into its state directory in each allocation, and never advanced. `--max-idle-allocations` did not end it.

**Cause.** The supervisor compared the digests of the checkpoints, and that of a directory covers modification times.

**Fix.** If the tuples and the processes are unchanged, it reads the checkpoints, and compares them without those times. Leaving the times out of the checkpoint was
rejected, because scripts choose their newest restart file by them.

**Cost.** The first requeue, and each of a job whose tuples stay the same, takes up to 20 s longer. Checkpoints that take longer to read are still compared by their digests.
After an allocation that has changed tuples, the first one that only rewrites files is not counted.

**Test.** `rewritten_state_is_not_requeued_forever`, in `deploy/tests/slurm_scenarios.py`.
