# The crash of a handle was unknown to the other OS processes of its worker

Ended in 0.7.0: see [The worker as the only unit on the control shard](../worker-rows.md). The rest describes the releases before that.

**Found by** a model that tested the Python client, and did not write it.

**How it showed.** An exception closed a further handle in a `multiprocessing` child after its take. The parent finished, so the job
was final without that task. And after an exception in the parent, a child waited for ever in a call, and the interpreter joined it.

**Cause.** The guards against [both](failed-thread-finishes-job.md) [cases](thread-outlives-own-handle.md) kept their state in the memory of one OS process.

**Fix.** Each crash is a file in the directory of the agent, which any open or `finish` of that handle removes. The agent removes
them all before it starts the next worker. Handles of shell commands are left out, because no successor opens them.

**Rejected.** Shared anonymous memory reaches only forked children. Refusing the own `finish` on the server while any handle is
unfinished would break programs that complete a handle after it.

**Cost.** One or two `unlink` calls for each open and `finish`, and one listing of that directory every 20 s. A child that deliberately closes a new
handle now costs one restart, as a thread does.

**A regression,** found by a model that tested this fix: the crash of the own handle in one stage of a wrapper failed the calls of the next stage.
It then counted only while its OS process existed, which had [two further faults](crash-record-follows-pid.md).

**Limits.** A child that a signal kills records nothing, and neither does one that cannot write to the directory. If the parent ignores
its exit status and finishes, `run` names the handle and exits with 1. `test_killed_child_process_prevents_the_finish_of_its_worker` is
expected to fail.

**Tests.** `bindings/python/tests/test_crashed_handles.py`.
