# `mpiexec | tee` hid the failure of a rank without a stream

**Found by** a model that tested the caveats of the manual, and did not write the code.

**How it showed.** Rank 0 finished and exited, and rank 1 then failed before it had written its output. The job exited with 0.

**Cause.** Only the launcher gets the status of such a rank, and a shell without `pipefail` discards that of the launcher.

| Attempt | Result |
|---|---|
| A pidfd for each rank | In a prototype it read the exit code 1 and the signal 9 behind a pipeline. But `MPI_Abort` with code 0 kills ranks in a run that the launcher calls a success. |
| A pidfd for each ancestor of the program | By reasoning, it fails `(mpiexec model; grep warning log) \| tee`. |
| Each rank that has loaded the client reports its exit | By reasoning, it misses a kill, or else takes each rank of an older client for a killed one. |
| A pidfd for the nearest ancestor that is named like a launcher (built) | It gives the verdict of `pipefail`, for that one command. |

**Fix, in part.** The shim opens that pidfd at each `finish`, and exit code 0 of the command is a failure if the launcher has failed.

**What remains.** A pidfd has an exit status only since Linux 6.15, which few clusters have. Before that, only a parent or a tracer gets the status. A wrapper in front of `mpiexec` in `PATH` is left to try; it would miss an absolute path.

**Cost.** Two small reads in `/proc` for each ancestor at a `finish`, unless the program is the command. `mpiexec model || true` no longer hides a failed rank; a wrapper around each rank still can.

**Tests.** `tools/testbed/regressions/test_launchers.py`, with MPICH only.

## A launcher that the script does not reap

**Found by** a tester of that fix. With `exec tee log < <(mpiexec ...)`, or `Popen(...).stdout.read()` without `wait`, a job with a failed rank exited with 0.

**Cause.** A pidfd has a status only once its process is reaped, and a missing status counted as success.

**Fix.** The status of a zombie comes from `/proc`. If the command exits with 0 before the launcher, the shim waits up to 20 s for that, in its usual event loop, and then fails the worker.
Failing at once would refuse a right script, since a launcher closes its output before it exits. A launcher outside the worker, such as that of the agent, is not awaited.

**Cost.** A script that relied on the end of the worker to kill the other ranks of a finished program now fails. By the manual it did so already, and its trace is that of a rank that is killed before its output.

**Tests.** `test_status_of_an_unreaped_launcher_counts` and `test_worker_does_not_finish_by_killing_a_rank`.

## Gangs

**Cause.** The ranks of a gang descend from launch servers, so nothing tied them to one of several launches of a script.

**Fix.** The launch command is a child of the launcher. It gives its process id to a command on its own machine, in `TUPLELOG_LAUNCH_CALLER_PID`. At a `finish` without a launcher among
the ancestors, the shim continues with those of that caller. No message has changed.

**What remains.** If no stream is on the first machine, its shim sees no `finish`. Sending the caller with a new request between the shims is left to try.
`test_pipeline_hides_no_failure_beside_a_stream_on_a_further_machine` is expected to fail.

**Cost.** One read of `environ` for each ancestor at such a `finish`. `mpiexec model || true` no longer hides a failed rank of a gang either.

**Test.** `test_pipeline_hides_no_failure_of_a_rank_of_a_gang`, with two failures and three right scripts.
