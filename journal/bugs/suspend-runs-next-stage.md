# A job script ran its next stage after a cooperative stop

Ended in 0.7.0: see [A connection from each stream to its shim](../shim-connection.md). The rest describes the releases before that.

**Found by** a model that tested the native clients, and did not write them.

**How it showed.** A worker was `set -e; ./model; tuplelog tuple put result $(cat output)`. After one suspension and resume, the space had two results. The
first was that of the incomplete run, and the job succeeded.

**Cause.** `suspend` exited with 0, as a complete run does. And the control shard accepted new handles of a worker whose own process had suspended.

**Fix.** In C, Fortran and Python, `suspend` exits with 75, as `run` does for a suspended job. Rust has that code as `SUSPENDED_EXIT_CODE`. For a script that ignores the
status, control format 7 refuses the open of a further handle, and so every `tuplelog tuple` call, until the own process is opened again.

**Rejected, by reasoning.** Killing the worker at the commit would cut off exit handlers that close files. A refusal after the `suspend` of *any* handle would hit
a main thread that still opens handles before its own `suspend`.

**Cost.** A wrapper that must run a command after a cooperative stop has to accept 75, and cannot use the space for it.

**Limit.** A script that ignores the status still runs its next stage, as it does after a crash. If its model has suspended only a further handle, that stage can use the space too.

**Tests.** `test_cooperative_stop_keeps_the_next_stage_of_a_script_from_its_put` and `worker_opens_no_further_handle_while_its_own_process_is_suspended` failed without the fix.
Two tests of the C client now expect 75 instead of 0.
