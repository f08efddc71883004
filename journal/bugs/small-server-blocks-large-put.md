# One server with little room blocks a large put

**Found by** a model that tested the fix for [concurrent large puts](partial-puts-deadlock.md), and did not write the code.

**How it showed.** One server had a quota of 256 MiB, and two had 2 GiB. The third `put_many` of 80 MB blocked for 75 s, while
`status` was healthy (3 of 4 runs). 0.2.0 completes it.

**Suspected cause.** `Budget::permit_put` compares the put with the smallest room of all servers that are not bypassed. The small
one is bypassed only when full, and never fills, because the put stores nothing.

**Open.** Putting the tuples one by one avoids it.

**Test.** [`small_server_blocks_large_put.py`](../../tools/known_issues/small_server_blocks_large_put.py), expected to fail.
