# A finished worker kept an older checkpoint than its last

**Found by** two models that tested recorded jobs and the manual's caveats, and did not write the code.

**How it showed.** A job exited with 0, and a read-only open returned step 10 of 40, step 1 of 3, or day 1 of 2. The triggers were a replay that saved
its final state before its first call, a refused checkpoint before the `finish`, and full disks.

**Cause.** `poll_finish` asked whether the process had the *data* of an unflushed checkpoint. Six states of a checkpoint escaped that question:

| The last checkpoint | What happened to it | Now |
|---|---|---|
| was saved by a replay, with the calls of the restored one | Only a waited one was adopted, after a new call. | `finish` adopts it. |
| was overwritten by an abandoned one | Its fetch was due 10 s later. | `finish` fetches it at once. If no agent returns it, the incarnation fails, and its successor recovers. |
| was saved during a promotion in the background | It was discarded. | It is kept like one of a replay. |
| was saved by a standby, whose original committed one with the same calls | The promotion discarded it. | Only one with more calls replaces it. |
| was saved by a standby, and its buffer was reused | No machine had it. | A standby uses a second buffer. |
| did not fit on the disks | It was dropped with a warning, which Python never printed. | `finish` waits like a waiting checkpoint. |

**Fix.** `poll_finish` compares the counter of the last checkpoint with that of the last commit, so a further state can only delay it (R31).

**Rejected.** A `Finish` request that names the checkpoint: the session would take that id from the same counter, so the control shard could check nothing new.
Recording a drop on full disks and failing the export: the state would still be lost. The [earlier design](../last-checkpoint.md) feared a job that
never finishes, but a stalled flush suspends the job, which resumes once there is capacity.

**What remains.** A checkpoint that a replay waits for is durable only at its first new call or its `finish`, because a replay may have diverged (R8). A
crash before that repeats the computation, and loses no state.

**Cost.** A job whose last checkpoints do not fit is suspended instead of finished. A hot standby that saves checkpoints needs a second buffer.
A Python worker saved 20 MB 15 times and finished, on three servers of 0.9.0 and three cores of a loaded machine. The clients alternated, with 15 runs each:

| Client | Pause of `checkpoint`, median (range of the runs) | `finish`, median (range) |
|---|---|---|
| 0.9.0, release build | 3.99 ms (3.52 to 5.16) | 139 ms (108 to 407) |
| With the fix, development build | 3.96 ms (2.96 to 5.37) | 148 ms (91 to 291) |

**Tests.** `last_checkpoints.rs` and `finish_waits_for_the_capacity_of_its_flush` in the scripted tests of the session have each state. The simulator compares the
committed digest with the program's at every `finish`, and abandons a buffer before a third of them. `test_last_checkpoints.py` has a replay on real processes.
