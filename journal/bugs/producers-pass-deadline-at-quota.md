# Producers passed their deadline at a disk quota, once

**Found by** a model that ran the tests of the command line, with 20 threads on 32 cores under a load of about 130.

**How it showed.** In `hundreds_of_producers_wait_at_the_disk_quota`, 191 of 300 producers of 1 MiB tuples waited 120 s for a chunk shard, and failed. The
consumer then timed out.

**What the output shows.** The consumer failed last, and had to: the items of the failed producers were never put. The other 109 producers did not fail
during its wait, and a producer ends only when all 684 ids are assigned. So about 493 MiB passed through a quota of 256 MiB, and the consumer did free room.
That fits a slow drain in which some producers [lose every retry](../admission.md#repeating-refused-chunks), since refused puts have no order.

**Not established.** The output has no timestamps, so it does not exclude a stall after the last id was assigned. 16 further runs, two or three at a time
under a load of about 100, passed in 37 to 54 s. Neither the code nor the test was changed.
