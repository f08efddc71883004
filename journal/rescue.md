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
