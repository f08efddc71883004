# A congested server is evicted late while its load is new

**Found by** a model that tested [the eviction of congested servers](../congested-servers.md), and did not write it.

**How it showed.** The control leader changed while a congested server was evicted. After its readmission, that server slowed the cluster for 7 s instead of 2 s, as in 0.11.0. So did one in the first 10 to 15 s of a load.

**Cause.** The rule needs 200 calls/s in the mean over 30 s. That mean stands still during an eviction, so a new control leader starts it at 0.

**Open.** The rate in the last report could count too. That was not tried.

**Test.** `congestion_evicts_a_server_whose_load_is_new` is expected to fail.
