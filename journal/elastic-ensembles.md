# Elastic ensembles

**Problem.** One member of an ensemble blows up, the replay repeats that, and the job fails. The others should continue, and an operator
should be able to add and remove members. Every member must see each change at the same call, in a replay and in a branch too. The hard case is a member that
ends inside a collective, after some survivors have its contribution and others have not.

## How a blocked survivor continues

Only the last option was built. The others were rejected by reasoning.

| Option | Judgement |
|---|---|
| A stand-in takes over the log of the retired member, and sends neutral values | It would have to know where in a collective the member was, and which collectives follow. A leader's role cannot be neutral. |
| The control shard puts a tombstone tuple | It is no process, so its put needs an exactly-once rule of its own. It cannot know which templates wait. |
| The feed makes tuple shards wake the waiters of a space | A new stored format, and every take of every program could then fail. |
| Poll with `take_timeout`, and `record` the membership | No new mechanism, but the log grows while a process waits, and it never counts as blocked. |
| A take whose timeout is the end of its sender | The shard already logs "match or timeout" atomically (R11), and timeouts are not hashed. So a replay needs no rule, and no shard changed. |

The timeout must be final, or two members could differ about one put. A member that is killed may have a put in flight, so the waiter first revokes it on
the shard of the template. Waiting for the feed instead would have needed the cursor of each shard at the control leader.

A session learns of ends through one standing request for each group. A request for each blocked call would put every collective on the control shard.

## How the survivors agree

| Option | Judgement |
|---|---|
| No agreement: some get a result and others an error | Each program would need its own consensus. |
| One new collective, in which each member puts N copies atomically | One commit, but N² tuples, and no reduction of large arrays. |
| Each member puts one tuple, and all read it | Removing it needs a round counter, which no checkpoint holds. |
| A barrier at the control shard | A row for each member in each collective, and no collective while that shard is down. |
| The collective as it is, and then a vote with a rotating coordinator | 2 N tuples and three commits. The algorithms did not change, because their waits pass through one trait. |

The coordinator takes the votes and puts all decisions in one log record, so no second phase exists in which it could fail. That limits a group to 2,000 ranks.

The first idea was to time out only the waits for the retired member, and to pass a failure along the pattern, as a mismatch is. That deadlocks in a collective with several phases: a member that
completed the first waits in the second for one that has gone to the vote. So the end of any member times out every wait of the attempt.

A result needs the votes of all members, not only of the survivors. Otherwise a late message of a dead member could enter a repeated attempt.

## What the program declares

| Question | Decision |
|---|---|
| Does the default group shrink by itself? | No. A program that divides by `size` would get a wrong mean without an error. The default group is refused, and a group is the list that `update_members` returned. That needed no new type in four languages. |
| Where is the current list? | In one tuple, which the decision replaces atomically. A branch copies it. The control shard knows only who may be a member. |
| When does a new member join? | When it asks. Admitting it from the state of the control shard would block all members until it has a slot. |
| Does scaling down kill? | No. A killed worker would take its tasks with it. |
| Do the takes of a retired member return to the space? | No. It may have published results of them, and a tuple must reach one process only. |
| Does its log stay, for a replay of the blow-up? | No. A log after a checkpoint would forbid every branch, and pin its tuples for the rest of the run. |
| Which failures retire? | At first all but a failed launch. A client library of the wrong release then retired members before their `open`, down to `min_count`. Now a member must have opened. |
| Which agents are blamed? | A member fails on up to 8 agents before it is retired, and each got a penalty. Only a failed job lifted those; now a retirement does too. |

## Two retirements that were wrong

**A `Divergence` looked like a crash**, so the member was retired, and its log was freed.

| Option | Judgement |
|---|---|
| Retire only after a replay has reached its frontier | That report is asynchronous, so a blow-up directly after the frontier could fail the job. It also misses a mismatched collective and the retention limit. |
| The session reports the divergence to the control shard | The error would wait for that shard, and the report needs a stored field: the frontier of the *next* incarnation often decides the retirement. |
| The shim reports the error as the cause of the exit (built) | A stream already gives its fatal error to its shim before the program gets it, and the last cause is stored. A prefix of the text marks it, because release 0.8.0 cannot decode a new variant. |

A replay that diverges and crashes before any comparison is still a crash.

**Workers that waited for their admission counted toward `min_count`.** All members were retired, those workers got no ranks, and the job finished. An error in
such a worker would come after the logs were freed. So the control shard must know who is admitted. A group of one process already is a stored fact that a replay
does not repeat and a branch copies, so an admitted worker joins one.

## Mismatches and outside lists

A mismatch is aborted as in a fixed group, with two rounds of votes. The first shows that every member has found it: otherwise one that gave up for a retirement would
repeat the collective, while the others had skipped it. The second follows the record of the abort, and replaces the collective that a fixed group makes there.

An analysis that selects members with `list_members` deadlocks under `job scale`. No answer of that call can fix it, because the analysis may ask before the members decide.
Refusing `job scale` would break a dispatcher, for which any list is right. The manual now sends the agreed list with each state. Its earlier pattern, in which the lowest rank
puts the list, hung if that rank was retired first.

## Measured

Milliseconds for each call from Python: the range of three alternating runs, each a median of 40 calls, or of 5 with 1 MiB. Three servers and all members shared 4 cores of a
machine at a load average near 200, with the dev profile. So only the ratios mean much.

| Members | `allreduce` of an int: fixed, elastic | Of 1 MiB: fixed, elastic | `update_members` |
|---|---|---|---|
| 4 | 1.4-2.3, 5.4-10.8 | 49-66, 45-68 | 5.6-10.7 |
| 16 | 7.5-10.4, 17-29 | 143-182, 188-191 | 11-20 |
| 64 | 14-15, 37-42 | 417-518, 455-549 | 30-33 |

`report_progress` takes 0.4 to 2.3 µs there. The vote was not optimized: an ensemble meets once in a cycle of minutes.

Two runs of 40 s, with 6 and 18 members, retired members at random moments, most often the coordinator, and restarted and scaled others. With 32 retirements, every result of `allreduce`,
`alltoall` and `allgather` matched its list, and all members of a cycle had the same list. So did two runs of 150 s with 8 members, one with hot standbys, which added 53 kills of
servers, 4 paused machines and 4 suspensions to 59 retirements, and two runs with 140 members.

In such runs a job failed whenever a member crashed *before the end of its replay* behind the barrier of a resume, as intended. `process finish --force` and a resume continued each.
