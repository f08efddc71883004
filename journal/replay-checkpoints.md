# A second crash does not repeat the replay

## The problem

`ensemble --checkpoint-bytes 100MB --second-crash frontier` makes every replacement of a lost rack crash at the end of its replay. On
two-core machines with 8 processes each, it took 56.7 s and 64.8 s, and one run had not finished after 74 s.

| Part | Seconds | Why |
|---|---|---|
| Lease | 10 | |
| Start and download | 3 to 4 | |
| Replay | up to 26; 37 in the worst run | A period of 16 s, and up to 10 s in the queue of the link. |
| Second start | 1 | The machine is alive, so there is no lease. |
| Second replay | the same again | R8 let a replay save nothing. |
| Third replay | the same again | A replacement that waited for a neighbour in its frontier call crashed only after that one had recovered. |

No period fixes the last row: each link of such a chain costs a whole replay.

## Options

| Option | Result |
|---|---|
| A period of 4 s | 8 x 100 MB would need 200 MB/s. Not built. |
| Publish the last checkpoint of the replay at the frontier | It keeps R8 as it was, and fixes the chain. A crash just before the frontier still repeats everything. Standbys do this, because they have no incarnation that could name a checkpoint. |
| Share only after a call whose hash was compared | A state can differ long before a call does, so it proves nothing more. Not built. |
| Give every checkpoint of a fenced replay to the peers (chosen) | The recovery above took 31.8 s in its first run. |

R8 exists so that a replay that has diverged cannot replace the last good checkpoint. Restoring a peer checkpoint of a replay continues
that replay, and nothing is flushed before the frontier call is checked. So no answer can be wrong, and the durable checkpoint stays good.

**A wrong guess.** I took that to be enough, because a divergence stops the job, which voids every peer checkpoint. It stops the job only
once it has repeated on other machines. The audit let one replay drift, as on a faulty machine: every successor restored the drifted
state and diverged too, so the job failed where it used to recover. Two rules close that:

- An exit before the frontier voids the copies of that replay, and of the replays that it continued, unless the worker was killed from outside.
  A drifted program may crash before it notices, so the rule does not depend on a `Divergence`. The lineage of R19 already shows which
  incarnations made no new call.
- While a process recovers, the holder of its newest checked copy gets no other. Otherwise such an exit would fall back to the durable
  checkpoint, which is minutes old at 100 MB.

Three cases keep the old rule:

- A process that a worker opens besides its own. No exit voids its copies, so a divergent one would be restored forever.
- A held process (R26), whose program may have changed.
- A checkpoint without a call since the restore. The control shard counts a restored checkpoint with new bytes as progress, so a
  program that saves a time stamp and then crashes would be restarted forever.

A replay saves as soon as its last transfer has ended, and at most every 2 s or 50 pauses. It ignores the processor time of the
transfer, because a coupled job waits for it anyway.

## The second crash is a machine

Only one of the two holders has the newest checkpoint, and the replacement prefers to start there. If that machine is lost before the
replay has saved, the times add up to two leases, two starts, the age of the copy and one more period: 60 to 69 s by the schedule.

| Option | Why not |
|---|---|
| Count two leases in the sum of R30 | It leaves 16 s for the age of a copy, and nothing for a program that needs 20 s to start. |
| Start the replacement on the other holder | Every recovery would download. |
| Send each checkpoint to both holders | Twice the bytes, on a link that is the limit. |
| The holder forwards its copy once the machine of the process has missed its reports (chosen) | It costs one transfer for each lost process, while the lease runs. It reuses the plan and the queue of ordinary pushes. |

A second machine that is lost earlier, within about 7 s, is detected that much earlier too.

The sum of R30 still counts the replay twice. That is what the crash of a standby costs, or a failure of the program in its replay.

## Results

`ensemble --processes 120 --checkpoint-bytes 100MB`, on 15 two-core machines and 5 two-core servers in 5 racks, with disks capped at 60 MB/s. The rack
stops 58 to 70 s after the workers have started. Several such clusters shared their hosts. Every run was verified, and times count from the first fault. Runs marked * have
the two rules for a failed replay.

| Second crash | Last lost process caught up, s | The ensemble lost, s | Before |
|---|---|---|---|
| each replacement, at its frontier | 33.7, 35.3, 36.5, 36.0* | 33.7, 34.9, 37.6, 35.8* | 56.7, 64.8, over 74 |
| the same 31 s after the start, when copies are oldest | 41.7* | 41.5* | |
| the same with standbys | 41.7 | 42.2 | |
| the same with 30 MB | 20.2* | 19.8* | |
| each replacement, while it restores | 30.1 | 30.1 | 33.2 |
| another machine 5, 14, 24 and 24 s later | 38.2, 40.7, 43.1, 53.2* | 43.4, 42.8, 51.5, 52.9* | 47.1 to 54.3 |

The last row is mostly the recovery of that second machine, 24 s plus about 29. Two processes moved twice in three of those runs.

Not measured: a program that fails by itself at the end of its replay, or a standby that is killed just before its promotion. Both repeat the replay,
which the sum of R30 allows for an age of up to 23 s. In the first minute of these jobs some copies reached 33 s, because every buffer of every holder was
new, and `status` then said before most runs that a rack could miss the deadline.
