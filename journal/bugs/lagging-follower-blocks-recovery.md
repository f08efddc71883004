# A follower that stays behind stops every recovery after the loss of a rack

**Found by** a model that tested the limits of 0.9.0, and did not write it. [Overload](../overload.md) had the symptom on separate machines.

**How it showed.** One of five servers had a link of 20 Mbit/s, a ninth of its share. It was evicted, the job kept its rate, and `status` said that every rack met the
recovery deadline. After the loss of another rack the workers resumed after 57 to 104 s, instead of 11.

**Cause.** An eviction moved leaders and never data, so the replicas of that server stayed behind for good. A shard that then lost a current replica committed nothing until the slow one
had copied its snapshot, and every recovery fences every tuple shard. `status` counted every voter that was up.

**Fix.** A replica that stays behind is replaced, and `status` counts only current voters. [Lagging replicas](../lagging-replicas.md) has the rule, and the options that failed.

**Cost.** A fault of a link or disk that lasts over 10 s can now copy replicas away, and later back.

**Tests.** `test_replicas_behind_a_slow_link_are_reported_and_then_replaced` on real processes, `control/tests/lag.rs`, and `voter_that_is_behind_is_no_part_of_the_majority`.
