# Fences through relays, and connections that follow use

## Problem

A replacement fenced every shard directly, so it made a full TLS handshake with every server: 6,000 for a rack on 20 servers, and 320,000 on 1,000. Each worker also
renewed its lease at all servers in turn, and so ended up connected to all of them, however idle it was. In a profile of 160 replacements on 10 servers, 29% of their
processor time was cryptography.

## Options for the fences

Only the chosen one was built.

| Option | Judgement |
|---|---|
| Register each shard before its first use, and fence only those | On the control shard that puts it on the data path. On the home shard it adds a commit, and a second shard that must be up. With skewed keys a process uses most shards anyway. |
| Fence no chunk shard without a row | A late upload of the old incarnation can then leave a row for a call that a changed program makes differently, and the next recovery reports a false divergence. |
| Fence the checkpoint shards in the background | It is safe, but moves only 28% of the fences, and by a fraction of a second. |
| The control leader gives each batch of fences to all servers, and collects the rows | The only one whose cost is independent of the shards. But it adds a round and two messages for each server at the busiest node, and the client still connects to every shard with a determinant. |
| One relay for each client | With 1,000 servers, that relay would make the 1,000 handshakes instead. |
| A few relays for all clients | Each would forward 160,000 requests. |
| One relay in each group of about 32 leaders (chosen) | It reuses the forwarding of calls, and adds no state that a failover must know. |

With 20, 200 and 1,000 servers, a client then uses 1, 8 and 32 relays, and a relay connects to fewer than 64 leaders. **The number of fences is unchanged**: a client still handles a small
message for each shard. A hot standby now reads only the tuple shards before its promotion: 80 requests instead of 320 on 20 servers.

A first version ranked the relays with the hash of the maps. Consecutive seeds then chose one of 20 servers 23 times in 100.

## Handshakes

Resumption had been off, because a ticket would be offered to the wrong server. But all servers have one private key, so they can derive one ticket key from it. A resumed handshake has no signature
and no verification. Sending the first request behind the hello, without waiting for its answer, would save one of the four round trips of a new connection; that was not built.

## Idle workers

Renewals alternate between two servers. One server would have been enough for the lease, but a hot standby may be promoted after one lost renewal and a half, so two in a row must not share a fate.
The check for idle connections has no timer, because a timer costs each call of an external process. So a process that makes no call and renews no lease keeps what it has. Agents still probe, and so connect to, every server.

Each shard now logs only the checkpoints of processes that it has a row for. It still logs an entry for each page of the feed, to advance its cursor.

## Results

The changes were measured only together. `rack-failure --processes 3200 --servers 10 --racks 20 --rate 47500` on 16 cores, one run each. The new build had no LTO, and shared its cores with builds.

| Median of 160 replacements | Before | After |
|---|---|---|
| Processor time until the first new call, ms | 17.8 | 13.1 |
| From the call of `open` to its return, s | 0.50 | 0.35 |
| From the call of `open` to the first new call, s | 0.79 | 0.52 |

In the simulator, 972 new seeds of all five classes passed, with 10,600 relayed requests. Its small clusters have at most five servers, so they have one group.
