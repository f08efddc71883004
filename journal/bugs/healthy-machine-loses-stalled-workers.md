# Workers left a healthy machine during a stall that a server had caused

**Found by** two of three hour runs of the fault harness at e2ef1802, at a load of 100 to 190. The same seeds had passed at e03186ec.

**How it showed.**

- Seed 311, with standbys: two servers restarted, and a third was killed, so a shard had no majority for 15 s. Ten seconds after the restarts, a machine without any
  fault was blamed as unreachable. Two of its workers, which waited for a majority, were moved.
- Seed 312: all machines were cut off from the server that led the control shard, 10 s after the restart of another. That server was blamed after 13 s instead of 6, and a
  machine in the same decision. Its ten workers were moved, although the eviction was about to end their stall.

**Causes.** The logs do not name the links behind a blame, so both come from reading the code, and from the times.

1. A bulk request that fails again after a probe has passed marks its link as stuck for 16 s. But each channel has its own backoff, of up to 1 s. After a restart of the
   server, the probe can pass while the bulk connection still fails each message at once. That fits seed 311: the blame came at the earliest time after the restarts.
2. A worker of a blamed machine moved after a stall of one lease, even if a server that explained the stall was just being evicted.

**Unexplained.** Why the blame of the server took 13 s in seed 312, and which second link counted against the machine. Ten runs of that fault alone each blamed only the server, in about 6 s.

**Fix.** A request that fails within 200 ms of its transmission is stuck only from 2 s after the probe on. While a server that the machine cannot reach is suspected, and for half a lease after its blame,
a worker moves only after two leases. That bound keeps a server that is suspected again and again from holding a worker for good.

**A first version** never counted such a failure, and called that a cost. A model that tested it, and did not write it, reset each connection of a machine after 200 kB:
its worker stalled for over 100 s, where 0.5.0 moved it in 17 s. That model could not provoke the false blame on either version, in 17 rounds each.
With the correction, the worker moved in 19, 19 and 38 s. If the device drops silently instead, it moved in 36, 41 and 57 s, and with 0.5.0 in 36, 38, 40 and 60.4 s.

**Not built.** Keeping the workers while any shard has no leader would cover seed 311 whatever caused its blame. It would also delay every cut-off worker beside an unrelated outage.

**Cost.** A worker behind broken links moves up to 10 s later if a server is evicted at the same time.

**Tests.** `upload_that_meets_the_backoff_after_a_restart_of_its_server_is_not_reported`, `upload_that_is_reset_for_longer_than_a_backoff_is_reported`,
`stalled_worker_stays_while_the_eviction_of_a_server_may_end_its_stall`, and for the bound
`pending_eviction_does_not_keep_a_worker_that_is_stalled_for_two_leases`.
