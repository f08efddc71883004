# A sole seed with a damaged store waits forever

**Found by** a model that tested the fixes for [copies](copy-joins-original.md) and damaged stores, and did not write the code.

**How it showed.** Without a shared file system, the only seed restarted with a missing log. It never listened, so no process
could open (2 of 2 runs). 0.2.0 rebuilds it in seconds.

**Suspected cause.** `wait_until_replaceable`, which those fixes added, asks the control shard before the server listens. It can
find the others only when they announce themselves to its address.

**Open.** The server has to listen while it waits.

**Test.** [`damaged_seed_never_rejoins.py`](../../tools/known_issues/damaged_seed_never_rejoins.py), expected to fail.
