# A scatter starved beside keyed polls

**Found by** a model that tested the core, and did not write it. It also suspected the case of the read.

**How it showed.** A blocked scatter `take` got no tuple beside processes that called `try_take` by key. In a second script it got 7 of 335, and a scatter `read` beside
blocked keyed takers saw 0 of 358.

**Cause.** A hint and an attempt take a round trip more than a poll that is already on its way. [The invitation to park](scatter-taker-starves.md) covered only tuples that went to waiters, and only takers.

**Fix.** A call that has followed eight hints without a match parks on the shard of the next, and parks again whenever its lease ends. It does so for a second, doubled with each further hint that it follows.
It leaves for another shard only if a probe, 10 ms to 1 s after the hint, still finds a match there. Readers do the same, and are invited too. The take then got 31 of 314, and the read 20 of 360.

| Rejected, by argument | Why |
|---|---|
| Delay polls while a hint is outstanding | A process that takes right after its own put wins the same race, and polls could starve instead. |
| Park wherever the last hint came from | A producer that rotates over the shards is always one ahead. |
| Longer leases | A paused taker would be handed a task for longer. Parking again shows that it runs. |

**Cost.** A starved call logs two entries a second while it parks, and reaches a tuple on another shard later by the delay of the probe. A starved `take_many` gets one tuple.

**What remains.** The share is not equal. A scatter read does not see every tuple that is taken at once: it would need a waiter on each shard, and a call has one determinant.

**Tests.** `scatter_gets_a_task_although_keyed_polls_win_every_race`, `scatter_reader_sees_a_task_although_a_keyed_taker_waits_for_each` and the three tests of a starved taker in the scenarios of `parking.rs`.
