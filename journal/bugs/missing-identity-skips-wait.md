# A missing `store.json` skips the wait for other leaders

**Found by** a model that tested the fixes for [copies](copy-joins-original.md) and damaged stores, and did not write the code.

**How it showed.** Two servers of five started without that file. When the files were put back, the blocked shards returned, and 6
others had no majority (2 of 2 runs). 0.2.0 does so too.

**Suspected cause.** Without an identity a new store is created at once. The new stores get replicas of healthy shards, and lose
them together when the old identities return.

**Open.** It is [the bug of a partial restore](partial-restore-cannot-be-undone.md) by another path, and needs the same wait.

**Test.** [`damaged_identity_skips_wait.py`](../../tools/known_issues/damaged_identity_skips_wait.py), expected to fail.
