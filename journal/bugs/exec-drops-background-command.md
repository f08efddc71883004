# A script that ended with `tuplelog publish ... &` finished without its file

**Found by** a model that tested `exec` as a user, and did not write it.

**How it showed.** The job exited with 0, and the scratch directory was deleted with the file.

**Cause.** An exit during a call failed the incarnation, but the command had not connected yet.

**Fix.** After exit code 0, `exec` waits while the script has left processes, until they have been idle for 2 s, and for 20 s at most. A command
that connects meanwhile fails the incarnation. Refusing every such process would fail the scripts that leave a monitor to the end of the worker,
which the manual allows. `(sleep 60; tuplelog publish ...) &` cannot be told from a monitor, and is killed like one.
The first version looked only in the session of the worker, so `setsid` still lost the file.

A job that was still busy after 20 s was killed too, until [release 0.11.0](busy-background-job-killed.md).

**Cost.** One scan of `/proc` at the exit, and 2 to 20 s for a script that leaves a process.

**Tests.** `test_script_that_leaves_a_command_in_the_background_fails`, `test_command_in_another_session_is_not_lost`, and `test_script_that_leaves_a_monitor_in_the_background_finishes`.
