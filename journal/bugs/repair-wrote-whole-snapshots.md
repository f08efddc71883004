# Each repaired payload wrote a whole snapshot

**Found by** a model that tested storage, and did not write it.

**How it showed.** Repairing 6 MiB of damaged payloads had written 6.8 GiB when it was half done.

**Cause.** A repair is durable once a snapshot has the new location. It asked for one through the flag for a failed save or a damaged
snapshot, which forces a *whole* one. A replica requests 8 payloads every 200 ms, so it wrote its whole table up to five times a second.

**Fix.** A repair has its own flag, which an increment satisfies, as for the payloads that the cleaner moves. A damaged file that recovery
would read still costs one whole snapshot. In the test, 100 repairs among 20,000 payloads transfer 2.2 MB instead of 49.7 MB. The
original run was not repeated, and the rate of 40 payloads a second is unchanged.

**Tests.** `repairs_write_in_proportion_to_their_number_and_survive_a_restart` and
`repair_during_the_save_of_a_snapshot_survives_a_restart`.
