# A replica copy over a slow link repeats its data

**Open. Found by** a model that tested the moves of replicas, and did not write them. 0.4.0 has it too.

**How it showed.** A copy sent 1.1 to 1.5 times its data at 1 Gbit/s, and 3.4 times at 100 Mbit/s. At 40 Mbit/s, 160 MiB were unfinished after 220 s. The shard lacks
that copy meanwhile.

**Cause,** from reading the code. `poll_due_requests` repeats the request for a piece after 0.25 to 4 s, and the source answers again while its first answer is in transit.
The duplicates keep the response time above that limit.

**Not attempted,** for lack of time.

**Test.** [`slow_copy_repeats_data.py`](../../tools/known_issues/slow_copy_repeats_data.py), expected to fail.
