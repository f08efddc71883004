# Randomized tests of the newer features

## Problem

A review of 7501a6a found wrong answers and lost runs in collectives, checkpoints, retention and resumes, under default
settings. The simulator and the fault harness had passed over 100,000 seeds and hours of faults, and used none of those features.

## Seeds keep their scenarios

| Option | Judgement |
|---|---|
| Draw the features in every seed | The open seeds of [remaining stalls](remaining-stalls.md) would become other runs. |
| A second random stream | The scenario stays, but its run does not, once a feature is on. |
| **A range of seeds for each class** | Seeds 0 to 11 gave the same output before and after. A campaign chooses its mix. |

## Collectives

The collectives are `async` code over a trait with two calls. A simulated program must be plain data, because it is
checkpointed and compared. So the simulator evaluates a collective again from its start after each call, with the outputs so
far, until it stops at a new call. That is quadratic in at most seven calls, and needed no change to the product but `pub`.

Their tuples have no unique ids, which the checker needs. A history therefore has one call for each collective, with the
operand of the caller, and the checker computes each result from the operands of the other members. Operands depend on the
state of the program, so a message of another round gives another sum.

Large `allgather`s stalled three of 2,400 seeds on small quotas, because version 1 stored N² copies.

## Changed programs (R26)

A changed program may rightly continue a job in which nobody has a log. So the simulator changes it only if a process has
completed a put after every checkpoint that any of its executions began. That process must diverge. The changed executions
record no history, so the ordinary checks fail if they had any effect.

The harness cannot see the logs. Its coupled job stops at the end of a round instead: rank 0 without a checkpoint, and the
others with a committed one. The changed rank 0 starts 1 s late.

| Code | Seeds | R26 violated | Wrong `RetentionLimit` |
|---|---|---|---|
| The client of 7501a6a | 2,400 | 125 | 13 |
| The first version of R26 | 2,000 | 2 | 0 |

The two were real:

- The frontier call was sent again during the wait. The call hash leaves out timeouts, so a changed program with a timeout
  logged "no match" for a take in which the original had been blocked. The original then diverged for ever.
- The processes that diverged lost their slots to the quarantine of their agents, and the wait ended without them.

Accepted divergences (R25) use payloads whose contents and length differ between executions, so that one put is inline in one
incarnation and chunked in the next. They found no wrong answer. The same seeds found that a read-only replay of a process
that had never been opened took its later log for one of the old hash format.

Wrong guesses: three alarms were errors of the new checks. A changed program may compute another sum in a replay, before a row
shows its divergence. A collective may begin with an empty exchange, which completes during the wait without a request. And a
restored program has forgotten that it was asked to stop.

## Planted bugs

| Bug | Failing seeds |
|---|---|
| `overwrite-during-flush` (R27) | 3 of 200 |
| `no-hold-after-resume` (R26) | 7 of 200 |
| `forget-replayed-checkpoint` | 1 of 400 |

The first version of `no-hold-after-resume` was missed by about 900 seeds, probably because it removed only one of two checks of the
hold. `retention-from-standby-start` and the three bugs in R25 apply to the source, but no search for them has completed.

## The promotion of a standby

The checker took a standby for recovered when it invoked the last call, which is before its promotion. The program learns of the
promotion only when that call returns, and it may wait minutes for a tuple. A second thread of the worker now records when the
client removes the file of the standby.
