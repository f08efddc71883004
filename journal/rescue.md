# Resuming with another program

## Problem

One changed constant ended a suspended run for good. Ranks with a log diverged, which is correct. But ranks whose log was empty went
on with the new code, so after the change was reverted, those diverged instead. And a difference of 1e-13 in one replay had no remedy at all.

## The wait after a resume (R26)

| Option | Judgement |
|---|---|
| Compare a digest of the program | The change may be in a library or an input file, and most changes are harmless. |
| A read-only replay of every process before the resume | It doubles the replay, and repeats the effects outside the space. |
| Start everything, and hold each process at its frontier until all have reached theirs | Chosen. It costs one long poll for each process, and the slowest replay, which a coupled job waits for anyway. |

The simulator, with changed programs and faults during the wait, failed 21 of 400 seeds before the rule. It then found two holes in the first version,
in about 2,000 seeds:

- The frontier call was sent during the wait, because its hash had been checked. But the hash omits timeouts. A take that had gained one
  logged "no match", which the old program could not replay. Now the call is checked, and sent after the wait.
- A process without a slot cannot be awaited for ever, or a job with more processes than slots would deadlock. The first version gave up after one
  lease. But a rank that diverges crashes, is moved, and may lack a slot for that long. Now the wait ends only if no agent has a free slot, and
  the job fails instead if an awaited process has crashed.

Further handles of a worker were missed twice. The audit found that they were held but not awaited, so a changed program committed calls before
such a handle diverged. Reading the fix showed a deadlock too: a last put was always held and sent again, so a thread that owned two handles never reached
the log of the second. A put that every shard of its parts has is now answered from the log, as for a standby. Whether the program will open a handle again
cannot be known, so these waits end after 30 s. One lease would be shorter than a replay. With 60 s, the audit measured a stall of 65 s at every resume of a
program that opens a new handle before its replay ends.

The audit also lost a run to a program that could not read the old checkpoint: its log was empty, so it counted as checked at the open, a second before it
failed. A process now reports when it first waits, or 10 s after its frontier. Waiting only for its next call would hold the job for ever behind an idle handle.

A checkpoint during the wait gets its id as usual, and only its flush is held. So `checkpoint(wait=True)` blocks with no further code. A job that stops
during the wait has nothing to flush, and skips its suspension.

On one busy machine, 400 workers that had been stopped without checkpoints were started, replayed and released 2.3 s after `job resume`.

### One rule and one timeout

Those patches left three timeouts (a lease, 10 s and 30 s), and ordinary programs paid them. The guarantee that matters is that *some* version
can replay every log. So each wait was replaced by the evidence that it stood for.

| Case | Before | Now | Argument |
|---|---|---|---|
| A handle has replayed a call | its next call, or 10 s | none | The program has read its checkpoint and accepted its log. |
| It has neither a log nor a checkpoint | the same | none | Every version replays that. |
| It has a checkpoint and an empty log | the same, for each handle | the next call or checkpoint of any handle of its worker | One thread cannot wait in two handles. |
| A new name is opened before the worker has checked its logs | 30 s | none | The earlier execution did not use that name there, so no version replays it. |
| Such a worker reaches a call, and has not reopened a handle | 30 s | none | That handle had the unique name of the last execution. |
| A process has no slot | skipped after a lease, which could lose the run | it gets the slot of a verified worker | Nothing is skipped. |
| A worker never calls after its checkpoint, never reopens a handle, or blocks its own replay in an old one | 10 or 30 s | 30 s | Only the program knows. |

The one timeout runs only while no member is starting or replaying, and no worker that has yet to wait has an open handle within its log. A worker that crashes on a further handle therefore restarts it, and the ordinary
failure limit ends the job; the separate rule that failed a held job is deleted. One protection is given up: a program that replays a call and then
crashes before its next one no longer holds the others. It can replay every log, so its corrected version continues the job.

The first version looked only at the log of the member. The first trial on a running cluster stalled for 30 s: one rank had stopped exactly at its
checkpoint, so its logger was held, and its thread never reached its other handle. The hold is now kept for each worker. What remains unprotected is a second
thread that opens an old handle late, in a worker that also uses unique names.

| Rejected | Why |
|---|---|
| Hold until every worker waits in a call | The simplest, but one idle worker would cost 30 s at each resume. |
| Never hold a further handle while its worker replays | A second thread would log calls of the new program. |
| Wait for an open handle without a timeout | A handle whose calls all precede the checkpoint of its worker never replays them. |
| Pass slots on at once, without the timeout | Agents of one allocation register seconds apart, and each early worker would start twice. |

### A running job after a restart of its cluster

An allocation that is killed leaves its job running, and nothing calls `resume`. With a changed program, the lost run recurred there. The state cannot
show that every worker is gone, because agents report the exits one by one, and the first successor opens before the last report. But the leader
knows whether it has heard any worker of the job. So an open after 5 s without a renewal, or before the first of a term, begins a hold. A renewal of an
older incarnation ends it, so a false alarm after a change of leader costs one process at most one renewal interval. This hold keeps the peer checkpoints,
since a job on one machine also gets it when that machine fails. Rereading it found two stalls. It awaited ranks that a cooperative stop had already
ended, which cut that stop short, and it awaited a paused worker without a limit.

The audit then killed every worker, or every worker machine, while the servers stayed up. The successors opened within the 5 s, and the run was lost. So a
restart also begins a hold unless another member is still open on an agent that has been heard in the last second, and since any agent started. Holding
every restart until the next renewal of a survivor would be simpler, but would turn a recovery of 0.2 s into one of up to 3 s. The promotion of a standby counts as a restart; the audit found that too. Workers that are killed one
after another, each after the successor of the last has opened, remain single restarts.

## A worker that finishes while it is replaced

One overloaded `rack-failure` with 6,400 processes failed with "has already finished". Its logs were not kept, and the code has two ways to that error.
Neither fails a job, because the exit of an ended assignment is ignored.

- A replaced worker is starved until its successor has finished. The shards then know only that the process has ended. The load generator reported
  that as a failure of the run, although it ignored `Fenced`.
- A replaced worker commits its `finish` before the successor opens. Its agent then kills it, and the successor cannot open, so the code after `finish` may
  run in neither. That would lose the generator's report, and another run of that series did time out. R10 now refuses this `finish`.

## Idle workers in a suspension

A worker that is blocked cannot save a checkpoint, so a suspension waited its whole timeout. Dropping each blocked worker at once would be wrong, because
a coupled rank is blocked most of the time and reaches its checkpoint a moment later. So the suspension ends when *every* awaited worker has been
idle for 2 s since the last one stopped, with its newest checkpoint durable. A process that has asked `is_suspend_requested`, or has ever called `suspend`, is
never idle. A worker that polls and never saves a checkpoint still costs the timeout.

## Accepting a divergence (R25)

| Option for the second hash chain | Judgement |
|---|---|
| 8 more bytes in every row, determinant and call | A new tuple format, and more memory and traffic for every job, for a rare rescue. |
| Two chains of 4 bytes in the existing 8 | Chosen. No tuple state changes. |

A chain of 4 bytes that is hashed again at each call could forget a difference: a producer with a million puts between two comparisons would miss
one in 4,000. So each step is a bijection of the chain (rotate, xor, multiply by an odd number). One differing call is then missed with
probability 2^-32 however many follow, and any difference but contents is covered by both chains.

Old logs have the single chain. The first frontier report after the upgrade fixes the last call that uses it. That is safe because no call precedes
the commit of that report.

The frontier put is the hard case: some shards have its old tuples, and the others get new ones. A chunk id has the digest of its tuple, so the old chunks
of the missing tuples would leak. Worse, the release of an old tuple closed the sequence number (R7), so the new chunks would have been acknowledged and never
stored. Only a repeated put has the incarnation in its chunk ids, as an appended variant of the same size; first executions keep their ids and shards.

The design ends an acceptance at a checkpoint that the incarnation "saved itself". The control shard cannot see that, but it knows the frontier, and what matters
is that no earlier call is left to replay.

## The cooperative stop

A suspension used to end when every process had committed a checkpoint. That would kill a cooperative worker at its periodic checkpoint, before it agrees
on a step. So a process that has asked `is_suspend_requested` counts only with `suspend`. The checkpoint and the stop are one commit: with two, a crash between
them would restart one rank, which would log a collective of the old program. The suspension also waits for the exit, so that the worker can close its files.

## Generations

| Option | Judgement |
|---|---|
| Several checkpoints for each process in the chunk shards | The tuples of a generation would need versions too, and every rule that frees a checkpoint an exception. |
| Export to files | A second stored format, with the durability of whichever file system it is on. |
| Copy to a new space, as a suspended job | Chosen. No shard changes, and listing, resuming, updating and deleting already exist. It costs a full copy through one client. |

The job is created last, in one commit that checks the revision of the original, so a partial copy cannot run. The copy keeps the collective scope of its original,
because a broadcast may have been sent before the stop and be received after it.
Branching those 400 processes, with tiny checkpoints, took 3.9 s on the busy machine. Large checkpoints were not measured.
