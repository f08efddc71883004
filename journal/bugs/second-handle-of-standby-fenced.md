# The second handle of a promoted standby is fenced

**Found by** [the simulator](restart-checks-excused-too-much.md), in 5 of 1,754 seeds with agents, and then shown on a real cluster.

**How it showed.** One handle promoted a standby. The original ran again and checkpointed its other handle. The promoted worker got `Fenced` on that one, and a third worker started.

**Cause.** Each handle of a standby is promoted at its own first write, and is refused if the log that it replays has been trimmed (R22). Nothing kept the replaced worker from trimming it.

**Fix.** After a promotion, the control shard refuses the checkpoints of every handle of the original (format 5). Before it, a checkpoint of a worker with several handles counts as
a sign of life, which blocks the promotion and ends the standby. Checking the positions of all handles in the first promotion was rejected: the handles are separate sessions, some not yet open.

**What remains.** From reading the code: the sign of life is in the memory of the leader, and is lost if that is deposed within the next 100 ms and the original is never heard again.

**Cost.** A replaced original now fails at its checkpoint, shortly before its agent would kill it.

**Tests.** `r22_original_cannot_trim_the_log_of_a_second_handle_after_the_promotion`, `checkpoint_of_an_otherwise_silent_original_with_two_handles_ends_its_standby`.
