# The crash of the own handle counts only while its pid exists

**Open. Found by** a model that tested [the shared crash records](crashed-handle-in-child-process.md), and did not write them.

**How it showed.** The program in `model | tee log` raised while its child process waited on a further handle. The child kept the pipe open, and the job hung in 6 of 8 runs, as
with 0.4.0. And when another process got the pid of a crashed stage, a call of the next stage failed after 20 s. That needed a forced reuse, and is new in 0.5.0.

**Cause.** `Crash::is_process_running` drops the record when the pid is gone, so that a wrapper may run a further program. It cannot tell a child of the crashed program from
that further program, nor a reused pid from the original.

**Not attempted,** for lack of time. The record could instead apply to exactly the handles that were open at the crash.

**Tests.** [`child_in_pipeline_outlives_crash.py`](../../tools/known_issues/child_in_pipeline_outlives_crash.py) and
[`reused_pid_fails_next_stage.py`](../../tools/known_issues/reused_pid_fails_next_stage.py), expected to fail.
