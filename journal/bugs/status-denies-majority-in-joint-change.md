# `status` warns of a rack during a joint change

**Open. Found by** a model that tested the planner, and did not write it.

**How it showed.** During a drain, some samples of `status` said that shards would have no majority without one rack, which they would survive.

**Cause.** `loses_majority` [takes the old and the new voters for one set](placement-mistaken-for-voters.md).

**Not attempted,** for lack of time. The summary of a shard would need both sets.

**Test.** [`status_denies_majority_in_joint_change.py`](../../tools/known_issues/status_denies_majority_in_joint_change.py), expected to fail.
