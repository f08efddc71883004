# A congested server is evicted late while its load is new

**Found by** a model that tested [the eviction of congested servers](../congested-servers.md), and did not write it.

**How it showed.** The control leader changed while a congested server was evicted. After its readmission, that server slowed the cluster for 7 s instead of 2 s, as in 0.11.0. So did one in the first 10 to 15 s of a load.

**Cause.** The rule needs 200 calls/s in the mean over 30 s. That mean stands still during an eviction, so a new control leader starts it at 0.

**Fix.** One report of 200 calls/s in the last 6 s counts too. The last report alone would not do: a link of 8 Mbit/s carries about 120 calls/s of 4 KiB, and the links show the congestion only after 2 s.
A server that was evicted as `slow` needs no rate while its penalty is remembered, which is for 5 minutes, and which a new control leader inherits during the eviction.

**Cost.** A burst of large values can evict a server that has just had a burst of calls, or that was slow in the last 5 minutes. The limit of a tenth of the servers still holds. It was tested with the service alone.

**Tests.** `congestion_evicts_a_server_whose_load_is_new`, `congestion_evicts_a_server_again_after_a_change_of_the_control_leader`.
