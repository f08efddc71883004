# Shards for growth, and quiet groups

## Problem

A space keeps the shards that it was created with, and `init` sized them for the first servers. Five servers had 12 tuple shards, so of 15 servers three led none, and the busiest
had 3 replicas where it had had 8. The chunk and checkpoint shards were fewer still. More shards were avoided because each group sent and answered 10 heartbeats a second for each follower, busy or not.

## Shard counts

| Option | Verdict |
|---|---|
| Split shards | It moves keys under running replays. Not built. |
| Size every cluster for three times its servers | 40 servers would get 240 tuple shards. Each lost process is fenced, and each checkpoint logged, on all of them. Not built. |
| *Chosen:* three times for up to 8 servers, twice for up to 12, and `--max-servers` for the rest | Growth alone adds no tuple shard beyond 48. A large cluster can still double before a server leads none. |

Five servers now get 30 tuple, 30 chunk and 15 checkpoint shards. In the planner's model, with 3, 5 or 15 racks, the busiest of 15 servers then has at most a third of the replicas and
leaders of each kind that the busiest of 5 had. One run of empty real servers reached exactly that in 16 s. **The threefold rate was not measured**: one machine has the same cores for 5 servers as for 15. `--memory-limit` is divided among the tuple logs, so
memory grows less than disk if a server has about as many of those as tuple replicas.

What 30 shards cost on 5 servers, in thousands of operations per second. These are alternating runs of `bench WORKLOAD --servers 5 --processes 256 --shards COUNT --seconds 2`, on 16 cores, with a release build
without quiet groups. The runs are short and scatter widely.

| Workload | 12 shards | 30 shards |
|---|---|---|
| `put-take` | 82, 72, 72 | 69, 70, 73 |
| `put-take --batch 16` | 415, 513, 521 | 312, 555, 532 |
| `bag`, whose takes are scatters | 39, 71, 65 | 52, 56, 52 |

By the medians, keyed calls lose 3%, batches nothing, and scatters 20%. Fences and trim notices grow with the shards, by 2.5 times; their time was not measured. `local` and `bench` do not size for growth, and
`--max-servers` equal to `--servers` turns it off.

## Control members lead no data shard

That holds from 30 servers on. With 80 tuple shards, ten of the other 35 of 40 servers would then lead three instead of two, so a new cluster counts its shards by the servers that lead: 70. An older one
keeps its counts. The placement ignores this rule, so a few servers can still lead one shard more than the others. The gain was not measured.

## Quiet groups

| Option | Verdict |
|---|---|
| No heartbeats, and the control leader names dead servers | It is the cheapest, but its heartbeats come every 500 ms, and it may die with the rack. The fences of a recovery wait for every shard. |
| No heartbeats, and a client wakes a follower | A client first waits for its dead leader. |
| Liveness for each pair of logs | A log has about three replicas, so hardly two groups share a pair. |
| *Chosen:* liveness for each pair of servers, in a table that their logs share | One lock in each tick. An idle group elects within 1 s of a silent death, in eight simulated seeds. |

Only the last was built. 40 idle servers, in alternating runs of debug builds, for a server without a control replica:

| | Before | After |
|---|---|---|
| Packets per second | 1,062, 1,073, 1,069 | 528, 527, 515 |
| Cores | 0.06, 0.08, 0.07 | 0.06, 0.06, 0.06 |

The later build also has one more log, for checkpoints. The processor time did not clearly fall; the ticks and reports of each engine remain, and were not profiled. Forty servers are the worst case,
because a server shares few groups with each peer. Twelve groups on three servers send under a tenth of their messages.
