# A job whose wrapper detached its program succeeded without any work

Ended in 0.7.0: see [The worker as the only unit on the control shard](../worker-rows.md). The rest describes the releases before that.

**Found by** a model that tested the operator's tools, as a lead. Another reproduced it on a local cluster.

**How it showed.** `tuplelog run -- setsid python model.py` exited with 0 at once. The program was killed before it opened its process.

**Cause.** Code 0 finishes a process that was never opened, since a worker need not use the space. The shim then kills every descendant, and said nothing of that.

**Fix.** After code 0 without any open, the shim waits 2 s for the descendants. If it has to kill one, the exit is a failure with a cause of its own. The wait
lets helpers end that only follow their parent, such as the resource tracker of Python.

**Rejected.** Reporting it as a failed launch: once the program has run anywhere, that counts against the machine only, so the job would never fail.

**Cost.** A script that opens nothing and leaves a daemon behind now fails, and must stop the daemon. So does one that leaves a daemon and cannot record its
opens in the directory of its agent. Format 5 has one more exit cause.

**Still open.** In `model | tee log`, the shell reaps a program that is killed before its open, and exits with 0. The shim sees what it sees of `true`.
Failing every worker without an open would refuse jobs that work today. `set -o pipefail` avoids it. The kill of a program that links the C library
[is now noticed](launcher-hides-kill-before-open.md).

**Two more forms,** found by a model that tested the fix. The open of any handle, also by `tuplelog tuple put`, disabled the check. And the shim ignored the
status of a detached program that failed within the 2 s. Now only an open of the worker's own process disables the check, and an orphan that fails from 2 s
before the exit on counts like one that had to be killed. SIGTERM, SIGINT, SIGHUP, SIGKILL and SIGPIPE do not count, since a script stops its daemons with those.

Counting every failed orphan was rejected: a helper that failed on the first day would fail a long job at its end. The cost is that a worker which uses only
further handles or shell commands must stop its daemons too, and fails if one then exits with a code of its own.

**A regression,** found by a model that tested this second fix. In `exec 2> >(grep -v warning)`, `grep` ends as an orphan with code 1 if no line is left. A shell
worker then ran five times, and took five tasks. A failure now counts only for an orphan in another session, or for one that still ran at the exit of the worker
and read a file or `/dev/null`, as a background command does. Counting only `/dev/null` missed `model < input &`, as another model found. One that has failed before that exit goes unnoticed, as in a pipeline.
The test is `exit_code_of_an_output_filter_does_not_fail_its_worker`.

**Failed attempt at one rule for all forms.** The shim counted every code 0 without any open as a failure. Both open cases then failed their jobs, as they
should. But so did every job of a command that does not use the space: 10 of the 39 other tests of exits, agents and jobs broke, and such a command would run five
times, with its side effects. The statuses of all descendants would not separate the two either, since a correct script also has commands that fail. A
fix needs the job to declare that its workers open their processes. The change was undone.

**Tests.** `worker_that_leaves_its_program_running_before_any_open_fails`, `worker_that_detaches_its_program_after_a_shell_command_fails` and
`failure_of_a_detached_program_fails_its_worker_but_a_stopped_daemon_does_not` fail without their fixes. `worker_killed_inside_a_pipeline_before_its_open_is_not_finished` is expected to fail.
So is `tools/known_issues/failed_background_program_succeeds.py`.
