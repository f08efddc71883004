# Checkpoints in parts

## Problem

The streams of a worker exchange data outside the log, so they must all restart from the same point of the program. Each has
its own session, in its own OS process and later on its own machine. A checkpoint must not block, because a stream may be in
a take. A flush must not need the program. Agents may have no room for peer checkpoints.

## Who coordinates

Only the chosen option was built.

| Option | Verdict |
|---|---|
| The shim or the agent, through local memory | A worker on several machines has no such place. |
| The control leader decides, from the reports of the streams | It needs a second copy of the flush policy, and must rebuild its choice of a checkpoint after an election, from streams that may have dropped that part. |
| Reports ride on the lease renewals | They are 2 s apart, and are batched by a server. A flush takes three exchanges, so `finish` and `suspend` would take 6 s. |
| Stream 0 decides, and the leader relays (chosen) | The policy stays in the session, where the single stream has it. The logged steps are ordinary requests of stream 0. The leader has no state that a repeated poll does not restore. |

Stream 0 also says which parts may be dropped. So it can never order a part that is gone, and no race needs a rule.

A report has a version, and changes only in steps: an urgency class instead of a deadline, and the upload progress once a second.
A call that changes none of them sends nothing.

## Numbering

A part has no label from the program. Its counter is the number of `checkpoint` calls of its stream in this incarnation. One
extra call would pair every later part with the wrong step, and give wrong results without an error. So it must be detected:

| Option | Verdict |
|---|---|
| Announce each checkpoint to all streams before stream 0 may answer true | The answer comes one step late, which doubles the period of a program with long steps. |
| A stream refuses a part while its previous one is incomplete | It learns of the completion later than stream 0, so it would refuse correct programs. |
| Stream 0 checks each reported part against its own answers (chosen) | The answer true causally precedes every solicited part. No message is added. |

One case escapes: a stream saves an extra part, its report arrives only after the next true, and the checkpoint completes before that
stream saves its real part. The real part then ends the incarnation, and the successor restores the mixed checkpoint.

## The restore point

The first design had the first open copy a restore point into the worker's row. It is not needed: that open fences every commit of
the old incarnation, and the new one commits nothing before all streams are verified. So the logged complete checkpoint is the same at each open.

The lineage of a stream is not consulted for a part. A failed replay voids incarnations without new calls, and a stream that makes
no calls would lose a part that is complete. The id in the control log already proves that the part belongs to this history.

Only the newest complete checkpoint is logged. With the previous one too, the loss of a worker and its holder would cost one period
instead of the time since the last flush. A single holder would then keep three parts. It was not built.

A power loss costs one extra start: the first finds no part, and the other streams may have restored theirs.

## Admission and holders

Admitting each part by itself can fill the disks with halves of checkpoints, none of which frees anything. Stream 0 asks once, for the sum.
Holders are planned for the worker. Chosen for each stream, 64 parts would be on up to 64 machines, and the loss of any would void the checkpoint.

## What went wrong

- **A second flush after each slow one.** Stream 0 ignored a report as stale if it listed a committed part. After a slow flush the streams have
  dropped that part, so their old urgency looked new. A scripted test committed 105 and then 109. A report is now stale while it has the committed manifest.
- **A deadlock at `finish`.** It waited for the replay barrier, like a call. But a `finish` is not logged, so a logged call can follow it: one thread finishes,
  and another joins it and puts. A test with real processes hung. It now marks the stream behind the barrier. Skipping its flush there would lose the last checkpoint of every
  worker that crashes near its end. Instead the control shard keeps this invariant: if a successor restores from holders, no `finish` has returned since that checkpoint.
- **The retention limit.** A single stream may use the whole limit from its last answer false. The other streams get no answers, and a replay keeps no
  checkpoint for them. So their allowance counts from the last moment at which no checkpoint was due or possible. A scripted stream whose worker never saves fails after 1.0 to 1.6 limits.
- **The recovery deadline.** It assumed that a replay saves checkpoints, so that a second machine loss repeats little. With several streams none does. The longest period is now
  that of two whole replays, about 18 s instead of 24 s.

## Measured

The time of `finish` on stream 0, with its flush of a checkpoint that only holders had. Python, three servers and three agents on four cores of a loaded machine, without the output sync, one run each.

| Streams | 1 KB for each stream | 64 MB in all |
|---|---|---|
| 1 | 24 ms | 653 ms |
| 4 | 33 ms | 192 ms |
| 64 | 167 ms | 235 ms |

Parts upload in parallel, and a single stream has one chunk in flight.
