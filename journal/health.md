# Health measured end to end

## The problem

A server counted as healthy while its heartbeats arrived. Faults that spare heartbeats therefore lasted
until an operator acted: a link that is broken for some clients, a link that drops large packets, a slow
server, one full disk. A coupled job waits for its slowest shard, so each stopped or slowed the whole job.

## Options

Only the last was built. The others were rejected by reasoning, and have no figures.

| Option | Judgement |
|---|---|
| Relay all requests around a broken link | Watches, parked attempts and checkpoint permits belong to a connection, so a relay would need one connection per client. It does nothing for a slow or full server. |
| Evict on the latency that clients see | It includes queueing behind a hot key and the wait for followers, and 6,400 clients would report all the time. |
| Each server decides from gossip | Views differ, so two servers can pass a leadership back and forth, and nothing bounds the number of evictions. |
| Only the control leader decides, through preferred leaders in the map | A server that drops large packets never receives that map. If it leads the control shard, it hears no reports either. |
| Move a worker whose lease expires while its agent is heard | That restarts a worker that a debugger or swapping has paused. |
| **The control leader decides; a server without any answered probe also evicts itself** | Chosen. |

An eviction is a flag in the heartbeat reply, and from there in every replication message. It needs no
log write, so it works when the control leader's own disk is full. Each server echoes its flag, so the
next control leader continues the eviction.

Clients report only failed connections, never late replies. That costs time (the 5 s TCP user timeout
and one 2 s connection attempt are most of the 8 s below), but a busy server still accepts connections.

## Measurements

Five servers, a ring of three workers with 4 KiB halos and 20 ms of computation per step, an unoptimized
build, and 32 cores that were shared with other builds. The fault is on the control leader. Three runs.

| Fault | Time lost (s) | `status` shows no leader there (s) | 60 steps before (s) | 60 steps with the fault, after the eviction (s) |
|---|---|---|---|---|
| One machine cannot reach it | 8.6, 8.3, 8.3 | 9.8, 8.8, 9.7 | 2.48, 2.25, 2.33 | 2.44, 2.43, 2.02 |
| No client can | 7.9, 8.2, 8.2 | 10.7, 9.5, 10.4 | 2.61, 2.01, 2.38 | 2.26, 2.29, 1.99 |
| Packets over 1,500 bytes dropped | 1.2, 3.0, 2.9 | 2.6, 3.0, 3.1 | 2.60, 2.20, 2.26 | 2.63, 2.21, 2.37 |
| 50 ms round trip, 3% loss | 3.0, 3.0, 1.8 | 5.3, 5.1, 5.2 | 2.91, 2.09, 2.36 | 2.43, 2.43, 2.41 |
| Stopped for 450 ms of 500 | 5.9, 7.7, 6.4 | 9.3, 8.8, 9.2 | 2.52, 2.03, 2.32 | 2.26, 2.40, 2.03 |
| A worker cut off, not its agent | 9.8, 10.8, 10.1 | | | |

The speed after an eviction is 85% to 120% of that before; the runs before a fault vary as much. A
fourth run, beside tests that fill disks, was worse: the first two faults cost 10.6 s and the last 11.7 s,
and 60 steps beside the stopped server took 3.76 s against 2.21 s. A likely cause is that a shard with a
slow follower waits for every slow sync of its other follower.

## Wrong guesses

- **That operations measure load.** With 1,000 processes, `bench hot-key` (median 89 ms) and `bench put-take`
  (98 ms) evicted nothing. But `bench broadcast` with 64 processes is 100 operations/s and 417 MB/s, and
  caused three evictions in 15 s. With bytes in the load it caused none in 20 s.
- **That a full disk stays full.** Eviction first needed 3 s of `Full`. On a file system that another
  file had filled, the server reported `Full` for a moment and then `Normal`, and was never evicted.
  `Full` now evicts at once, provided that other servers have room. The test now also keeps the disk
  full, and puts more than the server has allocated.
- **That a new control leader should distrust reports for 3 s,** as after a restart of the reported server.
  `status` then named the link after 14 s, although the job had resumed after 8 s. An inherited eviction
  now lifts that delay.
- **That a blocked program makes no operations.** `tuple take` renews its timeout once a second, so a
  deadlock warning that waited for 12 s without any operation never appeared.

## Election timeouts

With syncs of 1.1 s, the candidate timed out before the vote was durable, and started the next term. The
timeout now doubles with each term that ends without a leader. Counting terms, not campaigns, makes voters
back off too, and leaves a partitioned replica alone, because its pre-votes start no term. In simulation
a shard serves 11 s after losing its leader with syncs of 1.1 s, and 52 s with syncs of 4 s. Stopping the
timer while a replica's own vote is unsynced was not enough by itself: no leader within 33 s. On real
processes, the elections and one put to every tuple shard took 14.5 s.
