# A replica that stays behind: move it, or slow the writers

## Problem

A follower behind a slow link is no copy, although it votes. After the loss of another replica its shard waits for a snapshot over that link, and
[every recovery waits too](bugs/lagging-follower-blocks-recovery.md). [Priority for that shard](slow-is-not-dead.md) cannot help once the link is the limit.

## Options

Five servers in five racks, and 48 workers that put and take tuples of 1 to 30 KB. One link is capped at 20 Mbit/s, a ninth of its share, and another rack is lost about 32 s later.
All ran on four cores of a busy machine, in the development profile. Each figure is one run, and the options did not alternate.

| Option | Steps a second before the cap, and before the loss | The last worker resumes after, s |
|---|---|---|
| Neither | 1,909 and 2,267 | 83.2 |
| Slow the writers: tuple shards wait for their followers as chunk shards do, also for evicted ones | 1,442 and 266; 1,617 and 225; 2,309 and 306. Steps took up to 8.3 s. | 12.4, 16.8, 15.5 |
| **Replace the replica** | 2,222 and 1,839 in the first run, which copied 205 MB | 10.4, 10.3 |

Slowing protects from the first second and needs no spare server, but one link then sets the rate of a coupled job, without a lower bound. Moving leaves the shards exposed until
the copies end, here for 23 to 27 s after the cap. A loss after 14 s, before any move, took 25.7 s.

## The rule

The control leader already learns which voters are current, so no message changes, and servers of 0.9.0 take part. A leader of 0.9.0 moves nothing.
The replacement is that of a drain: a fourth member, which is cancelled if the old one has been current for 10 s. The alternatives below were rejected by reasoning.

| Choice | Why |
|---|---|
| Lag decides, and not the eviction. | A busy server is not evicted, and one with a constant delay is evicted and keeps up. |
| Single replicas move, and not the server. | The first to move are small and hot. In the run above the server kept its 7 idle replicas. |
| The time behind is a sum that falls while the replica is current. | Each snapshot makes a slow replica current for a moment. |
| A catch-up is judged by its bytes, and not by its time. | A timeout would assume a rate, and would keep a new server with a slower disk empty for good. |
| Lag is a link from a leader to a follower, and the end with more such links is at fault. | A new follower of a slow leader would lag too. |
| Servers with a penalty count as lagging. | Otherwise a cluster at its limit would empty one server after another. |

[Data movement](data-movement.md) records the cascade that moves on eviction once caused, hence the last two rows.

## Other runs

| Case | Result |
|---|---|
| All five links at 100 Mbit/s for 50 s | Half of the rate. No replica lagged or moved, and no server was evicted. |
| All six links at 150 Mbit/s for 40 s, with tuples of 1 MiB | 19 of 61 shards had a replica behind. None moved, and no server was evicted. |
| Two of eight links at 20 Mbit/s | Only those two were evicted and lost replicas. A shard with both of them slowed the job to a third. The recovery took 12.8 s. |
| One of six links at 150 Mbit/s, against a share of 210, with tuples of 1 MiB | It was not evicted. In one run 10 chunk replicas moved after 13 s, and a recovery at 40 s took 3.0 s. With the loss at 20 s it took 4.8, 4.8, 3.5 and 6.8 s. In the last of those no replica had moved, which was not examined. |
| The slow server and one other run 0.9.0 | 10.6 s. With the control leader on 0.9.0, 57.7 s. |

The simulator bounds the copies after a fault by the bytes that were lost. Seed 2000000014, with 25% loss for 12 s, exceeded that: replicas moved away and back. Counting a server that was
behind for 10 s as lost made it pass, but a second reader found that wider than the rule itself, so the bound is as it was. The seed now passes by its schedule; the needless copy is open.

## What remains

- Nothing moves without a further server, as among three (`test_three_servers_with_a_slow_link_survive_a_loss_in_time`). Slowing the writers only then would need a flag from the control leader to the shards, and was not built.
- A leader whose link is slow only outbound keeps its shards unless it is evicted.
- On separate machines, three servers without a cap were evicted beside two capped ones. No run here showed that, so the blame is unchanged.
- A new control leader starts the 10 s again, and forgets the penalties.
- A server that stays slow gets replicas again after each penalty, until one lags.
