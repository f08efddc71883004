# Placement

## Problem

Replicas must be in different racks, evenly spread, and rebuilt without an operator, by a leader that
can be replaced at any moment and whose view of the servers is a few seconds old.

## Shape

The control shard logs only the intended members of each shard, with a version. The leader of the
shard works toward them and reports convergence. The planner is a pure function of the logged
placement and the health of each server, so a new control leader has no operation to resume: it
plans again. A property test drives it through random histories (servers added, silent, draining,
dead, full; changes superseded before they converge) and checks that planning ends with every shard
complete and in as many racks as possible.

Rendezvous hashing needs no state, but it was not built: with 6 replicas of a kind per server, random
placement is far from even, and it has no notion of throttling or of a full disk.

## Measurements

Release build, one core of a shared 32-core machine, single runs. Counts are per server and kind.

| Servers, racks | Replicas, greedy | Leaders, greedy | Leaders, with chains | Creation | Idle plan |
|---|---|---|---|---|---|
| 6, 3 | 6 | 1 to 3 | 2 | 0.2 ms | 0.02 ms |
| 20, 20 | 6 | 1 to 3 | 2 | 0.4 ms | 0.12 ms |
| 200, 20 | 6 | 1 to 3 | 2 | 25 ms | 9 ms |

Giving each shard its least loaded member as leader leaves some servers with 3 leaders where 2 is
even: 50% more work on the busiest server. Transfers along a chain of servers (an augmenting path)
reach exactly 2. A local search over the new replicas gained nothing on these even layouts.

Ties between equally loaded servers are broken by a hash of the shard and the store. When one of 20
servers dies, its 13 replicas are rebuilt at once on 8 servers. With 6 servers in 3 racks, the rack
rule leaves one target, and the repair goes 4 replicas at a time.

## Decisions found by reasoning about interleavings

- **A retiring member can be reinstated under its id.** With four servers, C dies, D is chosen, D
  dies and C returns. The version cannot converge without D, and C cannot get a new replica until it
  has converged. C still has its data, so the next version lists it again.
- **Version 1 never changes before it converges.** Founders with different lists could form two groups.
- **Replacing a store by name does not declare it lost.** "Lost" lets replicas stop waiting for a
  peer before they vote, which is the operator's risk to take. Two servers with one name by mistake
  must not have that effect.
- **Whether a server is dead is not logged.** A server that returns is usable with no further step.
- **The control shard has no preferred leader.** Each change of its leader restarts every lease.
- **A cold start cannot be told from a leader change**, since neither leader has heard anyone. So the
  delay for a server that was never heard restarts whenever another is heard for the first time.
  Without that, nine servers starting 20 s apart had their replicas moved in the test.

## Found by running

Seeds are those of the simulator at the time; a new kind of fault changes every seed.

- **A drain blocked a repair** (simulator seeds 8, 83 and 98). With one server draining and one dead,
  the draining one was the only target and was never chosen. It is now the last resort. The property
  test had missed it because it ends every history with enough servers up.
- **A drain blocked initialization** (seed 799). Creation waited for `initial_server_count` servers
  that were up and active. It now counts every server that has registered, and needs only
  `replica_count` usable ones.
- **The control shard stayed at 4 of 5** (seed 781) when one of five servers died, because its target
  counted servers that no operator had declared lost. It now shrinks to 3, which can be repaired after
  a second loss. It grows only for servers that are up, so a new leader does not undo that.
- **Leader balancing waited for every voter to be up to date.** One status sample of a loaded cluster
  showed a shard short of a current voter. If that is a lagging follower, the condition might never
  hold with hundreds of shards. It now waits only for convergence.

On one machine, debug build, under the ocean example, single runs: a new cluster of 4 servers and 3
agents served 0.7 s and 1.7 s after `local start`; a killed server's replicas were rebuilt 6.3 s after
the kill, with a repair delay of 5 s; a drain of 13 replicas took 2.1 s.

An ocean job gave the reference digest after an agent was killed with its workers, the job was
suspended and resumed, a server's disk was wiped, and the whole cluster was restarted.

## Later

Balance by bytes, and the limits on concurrent copies, are in [data-movement.md](data-movement.md).
