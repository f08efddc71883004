# A leader change reordered waiters, and a blocked read missed a tuple

**Found by** a model that tested the core, and did not write it.

**How it showed.** Eight queues each had four blocked takers and a reader, and a batch was put as a server was killed, terminated or stopped. Of the 40 waiters, 4 to 14 got
another tuple than their position gave them, in 7 of 7 runs. In one run a waiter stayed blocked.

**Cause.** A new leader withdrew every waiter at once, because its caller may have exited. The puts that the outage had held up arrived before the blocked callers, which poll less often.

**Fix.** The leader keeps the keyed waiters. It refuses, transiently, a put that matches a take whose caller has not repeated it, and withdraws that take after 4 s. A read removes
nothing, so it delays no put, gets its tuple in its absence, and is withdrawn after 30 s. [withdrawal.md](../withdrawal.md) had rejected this for its cost.

**A wrong guess.** 2 s seemed enough, and passed after a kill and after SIGTERM. After SIGSTOP, 3 of 10 runs failed: a long call asks for its leader every 2 s, and then needs a second server.
With 4 s, 12 of 12 passed at a load of 250 on 32 cores. The slowest put took 4.5 s from the signal.

**A regression.** A model that tested the fix, and did not write it, paused the takers and terminated a server. A put with a deadline of 3 s then failed on a healthy shard, and blamed an overload.
The refusal now has a cause of its own, which restarts the time of the deadline. The test is `wait_of_a_put_for_an_absent_taker_does_not_count_toward_its_deadline`.

**It was incomplete.** The same model stopped one rack of nine servers. Live takers then needed up to 5.9 s to find their leader, and up to 5 of 40 queues were out of order. A call that has blocked for a second
now connects to the followers of its shard, where the successor announces itself. That is at most one more connection from a process to each server. A longer timeout would have delayed every put beside a dead taker.
The test is `blocked_take_connects_once_to_each_follower_so_that_a_successor_can_announce_itself`.

**Cost.** After a leader change, a matching put waits for the slowest of its takers. If one died with the leader, that is 4 s. Leaders that each last under 4 s
never admit such a put, until the taker is fenced. A reader that exited in the outage can still get a determinant. A leader change no longer logs an entry for each waiter.

**What remains.** A taker that is silent for those 4 s, or whose connection closes, looks like one that has exited. Puts pass it until it returns to its position.

**Tests.** `put_after_a_leader_change_waits_for_the_takers_that_it_matches` and `reader_gets_a_tuple_that_is_put_and_taken_before_it_finds_the_new_leader` in the scenarios of `withdrawal.rs`.
Two tests there, and `data_directory_of_format_1_is_readable`, expected the withdrawal at once, and now let the 4 s pass before the same assertions. One scenario in `replay.rs` expected a log entry for each waiter, and now expects none.
