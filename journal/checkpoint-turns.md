# The workers of a machine save in turn

This replaces the period of [recovery-deadline.md](recovery-deadline.md). Its sum for the deadline still holds.

## The problem

With 8 processes of 100 MB on each two-core machine, checkpoints cost a coupled job 19 to 27%, no less than in 0.1.0. With 80 processes of
5 MB and standbys, a rack cost 17 to 24 s instead of 10. A trace of every pause and transfer on ten such machines showed why.

| Observation | Cause |
|---|---|
| Half of the processes had a period of 8 s, and half one of 16 s. | Their cost lay near a power of two. A job pays for the shortest period, and recovers with the longest. |
| In every round some pause took 400 to 1,000 ms, and up to 3 s in the first 30 s. | A checkpoint was due while the last one was still being sent, and allocated a buffer. These virtual machines need 5 ms for each new MB. |
| The other pauses took 60 to 100 ms. | Eight copies and eight hashes shared two cores. |
| A cycle of 10 steps during transfers took 2.06 s, and 2.05 s without. | The transfers themselves cost this job nothing. |
| Some processes of 5 MB had a period of 16 s. | The delay of calls was the difference of two noisy means, cut off at zero. One wait for a global sum looked like 100 ms of cost. |
| The last copy of a round was 10 s old when it arrived. | All saved together, and then waited for the link. |

The profile of a worker machine that sent and received 50 MB/s: the tunnel of the virtual network 17% of both cores, the agent 9%, the workers
3%, and 69% idle. At 100 MB/s the machine is 55 to 65% busy, and the host takes another 5 to 20%. So a round of 800 MB takes 7 to 10 s whatever
the schedule, and no copy can be much younger than that. The floor of the cost is the pause: 8 x 12 ms in a period of 14 s is 0.7%.

## The design

- **A wait for the link postpones the next checkpoint by as much.** The workers spread out within a round or two, without a new message.
- **The period is at least four times the mean transfer of the machine**, and no longer a power of two.
- **Nothing is due during a transfer**, below the replay limit. A newer checkpoint could not overtake it.
- **Pauses are aligned on a grid of 100 pauses**, instead of on the period. So a coupled job pays at most 1% for those of others.
- **The delay of calls comes from the queue that TCP measures**, averaged over time. A call is charged that or its own duration, whichever is less.
- **The buffer that a flush makes necessary is allocated in the background**, and so is the first one after a restore.

## Choosing the feedback

A model of one link gave the greatest age of a held copy, in seconds. The first column has a round of 4 s, and the second one of 7.3 s on
paths that carry half the link.

| Rule | 80 x 5 MB | 8 x 100 MB |
|---|---|---|
| All save together, every second round (computed) | 12 | 22 |
| The mean transfer of each process, times 6 | 6.4 | 22.0 |
| The mean of the machine, times 6 | 4.8 | 15.9 |
| The mean of the machine, times 4 | 5.4 | 13.7 |
| The same, postponed by the wait instead of counted from the arrival (chosen) | 4.9 | 13.8 |
| The same, times 2 | 5.7 | 13.6, with the link always busy |

- With a mean for each process, periods differ, and the workers keep meeting.
- Counted from the arrival, a bunch of workers sustains itself: its waits lengthen the period, which then tolerates them.
- Without the rule that nothing is due during a transfer, the loop is open, and a round of 6.4 s reached a period of 20 s.
- Grants of turns by the agent would be exact. They need a timeout for a worker that is in a long step, and leave the link idle meanwhile. Not built.
- The price: the oldest copy of a machine is always about one period old, where it used to vary between one round and a period more.
  And where the processor time allows it, the link is always busy.

## What each change gains

`ensemble` with 8 x 100 MB on each machine; a step takes 205 ms without checkpoints.

| Build | Step, ms | Pauses over 250 ms |
|---|---|---|
| Before; seconds 20 to 100 | 229 | in every round |
| Turns and the grid | 238 | 5 in 60 s, of up to 1.5 s |
| And nothing due during a transfer | 211 | none of 465 |
| The same with 2 concurrent pushes instead of 4; with a grid of 50 pauses; with both; with 2 and 200 | 213; 212; 212; 211 | none |

Turns alone gained nothing, because the deadline shortened the period of exactly those processes whose transfers were slow.

A promoted standby flushes at once, and its next checkpoint allocated in the pause although a buffer should have been ready: the request was
made when the need began, and the need of the restore had never ended. That cost a recovery 4 to 5 s.

## A process that only waits

A period used to be skipped while the replay would be short. That estimate assumes idle servers. At 300,000 calls/s no process saved for 38 s, and
the 320 of a lost rack then fetched 320 MB of log at once. Now a log that is larger than the checkpoint always makes one due.

## Left alone

The raw bytes of Fortran are searched for array descriptors before they are copied. Testing words instead of bytes took 8.4 ms instead of 9.4 for
100 MB, beside 6.2 for the copy: the search is a pass over memory. Only searching and copying in the same blocks would help, which needs a
callback in the C interface, for a program whose own `transfer` has already copied the state once more.

## Results

`ensemble --processes 120 --checkpoint-bytes 100MB`, on the machines of [replay-checkpoints.md](replay-checkpoints.md). Old and new ran at the same time, and changed machines
between runs. Steps are measured after 33 s of warm-up. The benchmark of 0.1.0 does not overlap its exchange, so its step without checkpoints is 221 ms, and the new one 205 ms;
both figures are from earlier runs.

| | Step, ms | Cost | The ensemble lost, s |
|---|---|---|---|
| 0.1.0 | 268, 251, 253 | 14 to 21% | 31.7, 35.3, 34.0 |
| New | 211, 214, 214 | 2.9 to 4.4% | 31.6, 32.8, 30.9 |
| 0.1.0 with standbys | 251, 248, 257 | 12 to 16% | 27.8, 31.7, 27.6 |
| New with standbys, allocating in the pause after the promotion | 212, 212, 210 | 2.4 to 3.4% | 26.1, 27.8, 25.4 |
| New with standbys | 214, 211 | 2.9 to 4.4% | 26.5, 20.6 |

The 19 new runs of 100 MB with a fault had steps of 209 to 215 ms. What is left above the 0.7% of the copies is the slowest of about 30 pauses at each point of the grid: their median
is 26 ms and their maximum 130, beside a tunnel and an agent that want the same two cores. No run lasted until the first flush for age, after about 4 minutes.

A replay budget of 15 s gave 19.4 s lost and steps of 349 ms, in one run without the rule against checkpoints during a transfer. The model gives these machines an age of 14 s at
best, so 15 s lost is out of their reach.

With 80 processes of 5 MB on each machine, and standbys:

| Machines | Fault, s after the start | Step, ms | Oldest copy, s | The ensemble lost, s |
|---|---|---|---|---|
| 10 | 65 | 217; 216 without checkpoints | 7.3 | 12.2 |
| 15 | about 30 | 218 | 11.5 | 14.3 |
| 15 | about 27; and 25 with a second crash | | | the runs were stopped 24 and 28 s after the fault, unfinished |

The floor there is 4 s until the last of 20 standbys on two cores replays, plus a round of 4 s. The settled period was 6 s. The first one was 15 to 23 s, because the first pause
took a second, with 80 allocations on two cores, and counts as the cost until there is another. The unfinished runs lost their rack at the end of that period, and one standby replayed for
over 20 s. We expected that ignoring the first pause would fix it.

On one busy machine, where the network is no limit, `ensemble --processes 12 --checkpoint-bytes 100MB --standby --replay-budget-seconds 5` lost 4.9, 3.5 and 4.7 s with
steps of 208 to 209 ms. Release 0.1.0, alternated, lost 4.0, 4.7 and 4.1 s with steps of 228 to 230 ms. `rack-failure` with 192 processes of 10 MB recovered in 13.9 s. Three runs
with 960 were ended by a timeout of 75 s without a report. The smaller run needs 21 s beyond its measured interval, so that timeout was probably too short.

### The first pause

A private build did not count the first pause as cost once a holder had that checkpoint. One run each, on the same kind of machines without a cap on the disks, with the rack lost in the
first 45 s of the job. All were verified, and no survivor was restarted.

| Processes × checkpoint | Options | Oldest copy, s | The ensemble lost, s |
|---|---|---|---|
| 1,200 × 5 MB | `--standby` | 23.8 | 29.9 |
| | `--standby --second-crash frontier` | 18.8 | 39.5 |
| | `--second-crash frontier` | 1.9, of a replay | 28.9 |
| 120 × 100 MB | `--standby --second-crash frontier` | 17.4 | 40.9 |

So an early fault stays within 60 s, but **the guess was wrong or incomplete**: copies were as old as before, so the change was not kept. The first transfers also allocate, on both machines, and their
processor time and duration lengthen the period in the same way. That was not tested.
