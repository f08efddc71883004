# A full cluster did not drain for a consumer that only polls

**Found by** the model that wrote [the fix of the checkpoint reserve](checkpoint-room-deadlock.md), from the code.

**How it showed.** A consumer calls `try_take` for one tuple, in a queue that other tuples have filled. The put of that tuple waited at `Full` for good.

**Cause.** Only a waiter or a watch made a put *awaited*. A keyed poll leaves neither.

**Fix.** From `Full` on, the leader remembers for 5 s the template of each poll that found no match. A put that would be its only match is awaited, as for a watch.
A refused put is repeated within that time, so polls may be any time apart.

**Cost.** One template in the leader's memory for each distinct poll of the last 15 s, and only on a full shard. Nothing is logged.

**Still open.** Refused puts are repeated in no order, so one of hundreds can wait for minutes. With 100 producers, one put was overtaken by 680 of 1,059
(`refused_puts_have_no_order.py`). A fair lottery gives about 100 × ln(1,000) = 690, so no tuning of the backoff can help: it needs an order.
Two designs were considered and not built. A queue on each leader orders only its own shard,
while the room belongs to the server. Raising the level of a put with its age lets all producers fill the reserve for short queues once the consumers pause.

**Test.** `put_into_a_long_queue_is_admitted_once_a_consumer_polls_for_it` in the scenarios of `admission.rs`.

Refused puts have since been [given an order](producers-pass-deadline-at-quota.md), and `refused_puts_have_no_order.py` was removed.
