# The loss of a rack with most servers starts no repair

**Open. Found by** a model that tested the planner, and did not write it.

**How it showed.** A rack with four of seven servers was lost. Its shards served with two replicas, and none was rebuilt.

**Cause.** The repair delay counts only silence that most servers do not share. For agents one rack can explain such a silence, but not for servers.

**Not attempted,** for lack of time to test what else depends on that census.

**Test.** [`large_rack_is_never_repaired.py`](../../tools/known_issues/large_rack_is_never_repaired.py), expected to fail.
