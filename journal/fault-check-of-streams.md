# The independent check of streams

**Problem.** Streams, the replay barrier, the finish by exit, `publish` and the row-change log were written at once. A model that wrote none of them listed
what the brief, the design and the manual promise, and extended the simulator, the fault harness and the checker to see each promise fail.

## The promises

| Promise | Simulator | Real processes |
|---|---|---|
| The five of the brief: durable puts, one taker, one tuple for each put, no vanishing tuple, no answer without a majority | the checker, for every stream | the same checker |
| A crashed worker resumes within 60 s, and no survivor restarts | each end of an assignment needs a cause; a lasting fault stalls for at most 60 s | `bounded_delay`, `no_survivor_restart` |
| Logs and checkpoints are freed | nothing remains after `job delete` | the same |
| All logs of a worker are the history of one execution | each unlogged message is a hash of all results of its sender, and feeds the calls of its receiver | the same, through pipes |
| Every stream restores the same checkpoint | `consistent_checkpoint` | the same |
| Nothing takes effect before the barrier opens | no write is *sent*; a changed program runs once in a worker, or after a resume | `replay_barrier`; a changed program after a resume |
| No replay needs a live call, so the barrier opens | every job ends; a logged call depends on the `finish` of another stream | every job ends |
| The death of one stream restarts its worker | the others run on for 0.7 s, so safety cannot depend on the shim | the launcher ignores the status of the other streams |
| A worker is finished only by its exit with 0 after every `finish` | 30% of workers fail after their last call | one stream in six is killed then |
| No checkpoint or `finish` counts before the output is synced | the sync takes as long as a disk job | not checked: SIGKILL loses no page |
| No two programs open between two resumes | the executable or a library is edited while the job runs | not checked |
| A published file never goes back | not checked | each process reads its file before and after each publication |
| Replicas of the control shard agree, and have what the leader computed | equal hashes at equal indexes; the leader's own assertion | not checked |
| A branch, a cooperative stop and a reverted change keep every bit | stops and changes, but no branch | one Python job of 3 workers with 3 streams, run once: 189 output files equal to those of a run without faults, in the original and in its branch |

Neither tool reaches the thread on which the control leader runs commands for a state above 32 MiB, or a change of several parts.

## Choices

| Question | Options | Choice |
|---|---|---|
| How to model a stream | A second session on the node of its worker, as for further handles; or a node of its own | A node of its own. Every existing pause, kill and cut link then hits single streams. |
| What streams run | New scripts; or the existing patterns, with each stream as one of their workers | The existing patterns, so streams also wait for tuples of their own worker. |
| How to check the barrier | By results; or by requests | Both. A history shows only calls that return, and the simulator also sees a write whose sender dies. |
| How to identify the parts of a checkpoint | A new field in the history; or their index within an incarnation | The index, which needs no help from the program. |

## Findings

| Finding | Found by | Effect |
|---|---|---|
| After a power loss between the mark and the exit, an agent without its record started the same epoch again. The open got `AlreadyFinished`, and any exit with 0 then finished the worker. | simulator, seed 2 | It could lose the output after `finish`. Fixed: an opened epoch never starts again. |
| A Python program that saves a checkpoint in or after its handler of SIGTERM loses a task. | [an attack on an assumption](outside-the-model.md) | A wrong answer. Fixed by a refusal. |
| A shard whose only target is a draining server in the wrong rack stays at two copies, and `status` names no rack. | simulator, seed 523 | A missing diagnosis. Fixed. |

The simulator at first missed a deadlock that the author of the client found: `finish` waited for the barrier, although it is not logged and a logged call may depend on it. No script had a
step after a `finish`. Half of them now do.

## Runs

All ran in the development profile, on 4 cores of a busy machine. None of these runs of the harness had a violation, and the longest recovery took 18.9 s. Commits are those before the last rebase.

| Commit | Options | Logical calls | Faults |
|---|---|---|---|
| 7de04e14 | the defaults | 33,332 | 15 |
| 7de04e14 | `--seed 2 --seconds 120 --standby` | 112,057 | 26 |
| 94818c7f | `--seed 11 --seconds 400 --servers 3` | 183,641 | 80 |
| 4a3adb40 | `--seed 12 --seconds 200`, only faults of holders | 105,236 | 10 |
| 4a3adb40 | `--seed 13 --seconds 420 --servers 5 --agents 5 --standby` | 207,656 | 71 |
| 210cacdc | `--seed 14 --seconds 330`, only persistent faults of workers, links and quotas | 253,557 | 5 |
| 4b0cc864 | `--seed 15 --seconds 200 --agents 5`, only impaired machines and links | 200,907 | 4 |
| 273f21b1 | `--seed 21 --seconds 360` | 223,362 | 60 |
| 273f21b1 | `--seed 22 --seconds 240 --standby --servers 3` | 155,981 | 40 |
| 19373dd1 | `--seed 31 --seconds 200` | 159,803 | 47 |
| 19373dd1 | `--seed 32 --seconds 100 --standby --servers 3` | 111,389 | 29 |

| Class of the simulator | Seeds without a failure before 19373dd1 | At 19373dd1 |
|---|---|---|
| streams | 2,200 | 200 |
| protocol | 500 | 100 |
| features | 400 | 100 |
| limits | 32 | not run |
| stability | 6 seeds did not end within 170 s, and reported no failure until then | not run |

Neither tool drains agents. For handovers, a temporary patch did so in 580 seeds at cb8c71a1, without the check of replacements. Three stalled, because the patch had left an agent drained and a worker
without a slot; all three passed once it was activated. The patch was not kept, since it needs a cause for the replacement of a drained worker.

## Mistakes in the tests

- A stream waited for a message while it had the counter, which its sender still needed. That was a deadlock of the script, in 1 of 100 seeds.
- The first excuse for a restart covered every worker of which a stream had not opened. It now needs the request that discards a checkpoint.
- The harness ordered publications by round, and the last round can publish twice. That failed one run of the fourth row above, and one of another model.

## Planted bugs

To save builds, the bugs were compiled into one simulator of the development profile, each behind a variable. A bug counts only in a seed that passes without it.

| Bug | Failing seeds in the last batch, and seeds tried |
|---|---|
| no-barrier-among-streams | 16 of 16 |
| verify-before-frontier | 10 of 16 |
| verify-before-restore | 15 of 16 |
| await-barrier-in-complete-call | 4 of 16 |
| await-barrier-in-finish | 1 of 32 |
| restore-older-part | 1 of 64 |
| commit-first-part | 10 of 16 |
| finish-by-any-exit | 3 of 16 |
| checkpoint-before-output-sync | 1 of 16 |
| finish-before-output-sync | 3 of 16 |
| ignore-changed-library | 0 of 208 in the features class; 2 of 80 in the streams class, with more edits |
| log-no-removed-row | 16 of 16 |
| log-no-changed-row | 15 of 16 |
| forget-proposed-changes | 21 of 40 |
| trim-before-commit | 14 of 16 |
| no-barrier-after-resume | 1 of 16 |
| expire-without-slot | 1 of 320 |
| finish-by-old-incarnation | 0 of 1,200, since a stale mark of a worker is harmless; 11 of 80 once external processes are opened again during their `finish` |

The 22 other bugs of the catalog still apply to the source, and were not searched for again.
