# A scatter taker starves beside keyed takers

**Found by** a model that tested the core, and did not write the code.

**How it showed.** A taker that blocked first with a scatter template got 0 of 600 matching tuples, and three keyed takers got 200
each (3 of 3 runs). With four scatter takers it got 169.

**Cause.** A put hands its tuple to the oldest waiter, so the leader sends no hint. A scatter taker parks only after a hint, and so never entered the queue.

**Fix.** If a template has had no hint for a second and a matching put meets a blocked take, the leader answers one watch with `Contended`. That taker parks, also for `take_many`.
Two more rules are needed when puts are rare. The lease of one second ends before the attempt reaches the front, so for an invited taker it doubles with each attempt of the call.
And a parked taker ignores the invitations of other shards, or it would move from the end of one queue to the end of the next.

**Rejected.** Parking every scatter costs a cancellation for most tasks ([parked-attempts.md](../parked-attempts.md)). Doubling every lease would let any paused taker that had lost some races hold a task.

**Cost.** One more lookup for each tuple of a put on a shard with watches. An invited taker that is paused can be handed one tuple, as a keyed one can. The share is not equal:
each shard invites one taker of a template in a second. Scatter reads, and keyed polls as rivals, had [a later fix](scatter-starves-beside-polls.md).

**Test.** `scatter_taker_gets_a_task_although_keyed_takers_wait_for_each` in the scenarios of `parking.rs`.
