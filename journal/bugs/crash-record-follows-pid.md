# The crash of the own handle counted only while its pid existed

Ended in 0.7.0: see [The worker as the only unit on the control shard](../worker-rows.md). The rest describes the releases before that.

**Found by** a model that tested [the shared crash records](crashed-handle-in-child-process.md), and did not write them.

**How it showed.** The program in `model | tee log` raised while its child process waited on a further handle. The child kept the pipe open, and the job hung in 6 of 8 runs, as
with 0.4.0. And when another process got the pid of a crashed stage, a call of the next stage failed after 20 s. That needed a forced reuse, and was new in 0.5.0.

**Cause.** The record was ignored once the pid was gone, so that a wrapper may run a further program. That could not tell a child of the crashed program from
that further program, nor a reused pid from the original.

**Fix.** The record has the start time of its OS process, and lists the children of that. After its exit, the record still applies to the handles whose open began before the
crash, and to those children and their descendants.

**Wrong guess.** That the handles which were open at the crash suffice. A child that was started just before the crash opens its handle after the exit of its parent.

**Cost.** One read of `/proc` for each thread and child at a crash or `suspend`. A program that a wrapper runs beside the crashed one now loses its calls after 20 s too,
unless the own process is opened again, as the manual already said.

**Limits.** A program that a signal kills, or that closes its own handle and exits without an exception or a panic, leaves no record, so its child still hangs the pipeline. Treating each exit without `finish`
as a crash was rejected, by reasoning: it would break a launcher that starts the workers and leaves the `finish` to a later stage. The start time has a resolution of 10 ms,
and a kernel without `CONFIG_PROC_CHILDREN` lists no children.

**Tests.** Both cases of `test_child_of_a_crashed_program_in_a_pipeline_does_not_prevent_the_restart` fail with 0.5.0. `process_whose_pid_was_reused_is_not_running` covers the start time,
and the script with the forced reuse passed on real processes. `test_child_of_a_killed_program_in_a_pipeline_does_not_prevent_the_restart` is expected to fail.
