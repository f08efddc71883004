# The memory of a server grew throughout the accelerated month

**Found by** [the accelerated month](../fault-check-of-scale.md): without huge pages, 25 MB on day 1 and 59 MB on day 29. A model that reviewed the design
suspected the entry cache, because the control log ignored `--cache-size` and so could keep 128 MiB.

**That was a bug, and a wrong guess.** All logs now share the option equally. The next month had the same growth, from 26 to 59 MB.

**It is no leak.** A sampling allocator in two servers showed 10 and 13 MB of live heap after one minute, and 15 and 16 MB after 18 days. The largest parts
were buffers of the log writers and of the threads. The arena of a third server had 45 MB resident, so most of that is free memory that mimalloc keeps,
probably in the pages of its 43 threads. A longer run, with `TESTBED_DAY_COUNT=72 MIMALLOC_ALLOW_THP=0 MIMALLOC_PURGE_DELAY=0` on three cores, levels off:

| Day | 1 | 10 | 20 | 30 | 40 | 50 | 63 |
|---|---|---|---|---|---|---|---|
| Memory of a server, MB | 24 | 50 | 61 | 64 | 70 | 73 | 59 |
| Control logs of all servers, MB | 10 | 39 | 67 | 72 | 75 | 75 | 80 |

**Not shown.** The runs shared their cores with other tests, so they say nothing about the processor time of a step. The month with huge pages exceeded its limits
for that and for the latency. Without huge pages, 30 days still exceed the limit of the test for memory, 15% from the middle third to the last.

**Test.** Only `accelerated_month.py`, which is not in CI. The share of the control log has no test.
