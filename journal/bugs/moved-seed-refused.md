# A moved seed is refused

**Found by** a model that tested the fixes for [copies](copy-joins-original.md) and damaged stores, and did not write the code.

**How it showed.** The directory of one of two seeds was started on another host, as the manual of 0.2.0 allows. The server
exited, and named the remedy (2 of 2 runs).

**Suspected cause.** `refuse_copy` refuses every directory whose recorded seed is still listed, even if nothing answers there.

**Open.** It is a cost of that fix, since a copy beside a stopped original looks the same. Editing `seeds` avoids it.

**Test.** [`moved_seed_refused.py`](../../tools/known_issues/moved_seed_refused.py), expected to fail.
