# A full file system ended the chain of Slurm allocations

**Found by** a model that tested the deployment files on a real Slurm, and did not write them.

**How it showed.** With the file system of the Slurm output full, the script exited with 1 at its next message, and neither
suspended nor requeued the job.

**Cause.** Writes failed under `set -e`: the log, and in the directory the progress, the stopped job and the marker of the
prepare command. A heartbeat truncated its file first, so it could stay empty, which reads as a lost batch host.

**Fix.** The log and the advisory records may fail. Heartbeats are overwritten in place, and their time of modification
counts too. The outcome of `run` and the list of watchers are unlinked files in `/dev/shm`. The marker of the prepare
command is retried, because the command must not run twice. Here-strings, which may need a temporary file, are gone.

**Cost.** An allocation whose progress cannot be recorded may not count as idle. The first allocation of a submission still
fails if it cannot create its directories.

**Tests.** `full_output_file_system_does_not_end_chain` and `full_state_directory_does_not_end_chain`,
in `deploy/tests/slurm_scenarios.py`. The second fills only the files of the script, not those of the servers.
