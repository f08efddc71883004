# The whole-cluster simulator, and what it found

## Problem

Each crate has its own fault tests, and each assumes that its neighbours behave as it imagines. The model check of the
protocol left out Raft, disks and timing. What remains are bugs between the parts, which a real cluster shows rarely and
never twice.

## Design

The production session, router, coordinator, engine, replication and storage code runs in virtual time on one thread. A run
has three phases: a job under faults, the same job after healing, and a check that redundancy is back and nothing has
leaked. Each seed enables its own subset of the faults, so that frequent faults do not mask rare ones. A fault that destroys
synced data waits until the cluster's own status shows full redundancy. That makes the status part of what is tested: two of
the bugs below are a status that promised too much.

One run on 8 threads took 81 s for 3,000 seeds, which is 35 simulated hours. Threads, sockets, TLS and agents are not
simulated.

## Bugs

A seed reproduces its run only at the same commit, so each bug has its own regression test. Seed 20694 was a wrong
answer. The others are failures to make progress.

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 8, 83, 98 | Redundancy not restored | The only possible target was draining. | It is now the last resort; see [placement](placement.md). |
| 799 | The cluster never forms | A drained server did not count toward the initial servers. | Every registered server counts. |
| 638, 775, 1099, 1137 | Control shard stays at 4 of 5 | One of five servers was dead, with no replacement. | The control shard shrinks. |
| 951, 1503, 1621, 2251 | "No leader" forever, or the cluster never forms | The router advanced one rotation twice per query, so with an even number of servers it never asked half of them. | One rotation per kind of choice. |
| 5956 | A fenced worker never exits | Watches had no incarnation, so a zombie that was blocked in a scatter never met the fence. | A fence refuses older watches. |
| 7505 | A repair never starts | The new replica's disk had no witness, so it waited for all peers, including the dead one that it was to replace. | A majority can prove that it is not a voter. |
| 9579 | A shard never elects a leader | The status showed full redundancy while a moved disk was not yet trusted. A second disk was wiped, and the first waited for it. | Such a voter is not reported as current. |
| 1424, probably 61138 and 96116 | The same | The trust was reported at once, and a power loss took it back before the witness was flushed. | It is reported once it is flushed. |
| 20694 | A running process is told that it has finished | The founder's disk was restored, without its witness, to when it was the sole voter. It had since left the group, so no peer contacted it, and it served as a second control shard. | It waits for a cluster map; see [old disks](old-disks.md). |
| 22558, 58322, 68392 | A snapshot starts twice a second, forever | raft-rs let a delayed rejection move a follower's next index down to its matched index, which was truncated. It needed a snapshot by one number and had it by the other. | The next index stays above the matched one. |

Seed 951 looked like a Raft bug, since the client reported that the control shard had no leader. The log showed a leader
that never stepped down. The router's own tests all used three servers.

For 9579 the alternative was to let the simulated operator declare the wiped store lost, which is the documented remedy.
That would also have hidden 7505. No change to the simulator was made for any bug in the table. With the fixes for 9579 and
1424, the same two faults still block a shard until an operator acts; the status no longer says that it is safe.

## Two damaged disks

In seed 67418 a server with no replicas got an old disk, which went unnoticed. It was then given replicas. The rule for the
next destructive fault looked only at the members in the last status, which was half a second old, and so damaged a second
disk of the same shard. Both stores were retired, and the shard had lost its majority. Two bad disks out of three are not
covered, so a destructive fault now waits until no running server has a damaged disk. This makes such faults rarer.

The retired store's new replicas were sound, so this narrowed the test below the promise. The system now
[retires single replicas](failed-replicas.md), and the narrowing is undone. The rule is by replica: a destructive fault waits only
while a member may have been hit by damage that its server has not yet found. A replica that a damaged disk gets later does not
hold it back. The simulator also fails a run that retires such a voter, a replica of an intact log, or a store that is not old.
`DamageUnusedDisk` builds the situation of 67418 on purpose.

## The unanswered `finish`

Seeds 21 and 71 of the first run ended with a `finish` that committed without an answer, and the oracle was changed to accept
that. Accepting it is right: the next `open` reports it. But the rule accepted `AlreadyFinished` from any execution, at any time
after any incarnation had called `finish`. That is less strict than R10, and than "a repeated `finish` is acknowledged".

The error is now accepted only if a later incarnation has called `finish`, and the newest incarnation that opened must be among
the callers. With R10 removed from the control shard, seed 68 passes under the old rule and fails under the new one. The
unchanged system passes the new one.

## A disk that is rolled back with its witness

An old disk without a witness was already simulated. `RollBackWitness` adds the old witness, in the order of `RestoreQuorumDisk`.
The promise needs a peer with evidence to answer within 1 s, so the fault cuts that peer off for at most 500 ms, and suspends
message loss and delay until the second is over. The copy is always 2 s old; older memberships are not rolled back this way.

## What it missed

It did not find that a replica without a witness took its peers from its snapshot, and so could vote with an old disk (see
[old disks](old-disks.md)). Independent faults almost never make the vote of an old disk decisive, and disk faults are rare:
10,000 seeds restored 641 old disks and cut the power of all servers 43,995 times. `RestoreQuorumDisk` now builds that
situation on purpose.

## Runs

| After | Seeds | Failed |
|---|---|---|
| The router fix | 0-2999 | 8, all with redundancy not restored |
| The control shard shrinks | 0-2999 | 0 |
| The same | 3000-9999 | 3 |
| The fixes for those 3 | 0-9999 | 1 |
| Its fix, and `RestoreQuorumDisk`, which changes every schedule | 0-3999 | 0 |
| Without the fix for 1424, but with `RestoreQuorumDisk` | 0-99999 | 7 |
| The fixes for those 7 | 0-3999 | 0 |

Those 7 pass when the fixes are applied to the commit at which they failed. A fix changes the schedule from its first effect
on, so that alone proves little. The cause of the three snapshot loops was confirmed by printing both indexes. That of 61138
and 96116 is inferred from their faults: a moved disk, power losses, then the loss of a second disk.

At f815e82, with every fix above and assertions on, seeds 0 to 119,999 passed: 1,423 simulated hours, in 7 minutes on
96 cores.

At 109c67e, after the review and the speed work, seeds 200,000 to 299,999 passed (1,190 simulated hours). That commit
precedes the pause in route queries, which only the 400 fixed seeds and the 200 of `cargo xtask planted-bugs` cover. All six
planted bugs were still found, by 3 to 68 of those 200 seeds.

With single replicas retired, the rule by replica, the stricter `finish` check and `RollBackWitness`:

| Code | Seeds | Failed |
|---|---|---|
| While 1d7afbc was written | 0-6199, 0-399 again, 300000-303999 | 0 |
| With `DamageUnusedDisk` | 310000-315999 | 0 |
| c7f3c28 | 400000-407999 | 1: [405481](failed-replicas.md#bugs-in-the-first-version) |
| 5209f8c, its fix | 500000-507999 | 0 |

The last run retired 8,542 replicas and 800 stores, and rolled back 1,355 witnesses. It destroyed data 138 times
beside a disk with unnoticed damage, which the narrowed rule forbade. These runs are far shorter than those above, which found
7 failures in 100,000 seeds: 8 threads on a loaded machine ran 500 to 1,100 seeds a minute.

## 120,000 seeds after the retirement of single replicas

Seeds 1,020,000 to 1,139,999 at 7e348c2 had one failure, 1115996. A server whose log had only its first frame was corrupted more than once,
the frame was no longer recognizable as the witnessed one, and the log was taken for an old copy. That cost the whole store instead of
that log's replicas; no answer was wrong. A log with a segment and no valid frame is now damaged, whatever its header says.
