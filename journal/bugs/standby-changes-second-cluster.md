# A standby changed a second cluster

**Found by** a model that followed up a lead from a reading of the code.

**How it showed.** A standby ran `tuplelog tuple put` against a second cluster, and the put succeeded. By the code, an open of a fixed name there also fences the handle of
an original that is alive, and so restarts a survivor although no standby has caught up.

**Cause.** A handle is a standby by its assignment, which is dropped for another cluster because it means nothing there. The handle then opened as an ordinary one.

**Fix.** Until the worker is promoted, such an open ends the whole standby before it connects: it extends the standby file and blocks, and the shim kills every program of the worker.
In a container that cannot write that file, only the program that opens exits, after 10 s. A read-only replay is still allowed.

| Option | Verdict |
|---|---|
| Wait for the promotion | It never comes while the first handle has calls to replay. |
| Promote first, as the open of a new name does | The program may have replaced `TUPLELOG_CLUSTER`, so the client need not have a file of its own cluster. |
| Fail with `Fenced` | It was the first fix, and a regression. A model that tested it opened the handle in a thread, which alone ended. The standby was promoted, and finished without that thread's put, or waited for it without end. |

**Cost.** A worker that opens a second cluster before its first new call gains nothing from standbys: it recovers after the lease, and no failure is counted.

**Test.** `standby_changes_nothing_in_a_second_cluster`, on real processes.

**Another lead, refuted.** A paused standby whose original died in a reboot leaves its process down. So does any paused worker on a machine that is heard, unless the job has a progress timeout.
With one, or when the machine of the standby is silent too, the process restarts in place: `deferred_exit_restarts_the_worker_in_place_if_its_standby_hangs_or_loses_its_machine`.
