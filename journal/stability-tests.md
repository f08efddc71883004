# Stability as a simulated invariant

## Problem

On 100 separate machines, one silent worker machine got 9 of 19 healthy servers evicted, and replicas moved until the disks
filled. No test could see that. The simulator had at most 7 servers, nearly empty disks and links without a rate, and it asked
only whether the job finished.

## The model

Twenty servers and 40 agents run a ring of 40 workers, with a step of 250 ms. Bytes are scaled down, to a quota of 8 MiB. The ratio
of writes to quota is kept near the target's 1% per second, and ballast tuples bring the disks to 40 to 70%.

| Choice | Why |
|---|---|
| One queue for each direction of a link, and one for each disk | A copy then costs the job something. Small messages wait at most 20 ms, because they have their own connections. |
| Loss is a delay, with a doubling timeout that holds up the connection | That is what a program sees of TCP. Datagrams are simply lost. |
| Only the status and the bytes between servers are observed | The same checks ran on the old policy and on the new one. |
| One disturbance for each seed, on a settled cluster | Every action then has one possible cause. A storm of faults would excuse anything. |
| Constant steps | Exponential ones make the speed of a ring too noisy for a check of 90%. |

A seed takes 30 to 40 s of CPU, against 0.5 s for a small cluster. The profile is flat: no function has over 6%.

## The old policy

Seeds 2000000000 to 2000000119, with the policy of 7501a6a: 46 fail. A seed can count in several rows.

| Finding | Seeds |
|---|---|
| Healthy machines blamed during a fault | 12 |
| Healthy servers evicted as full before any fault | 2 |
| Bytes copied without a fault of a server | 12 |
| More than 1.5 times the lost or missed bytes copied | 17 |
| Under 90% of the speed 15 s after one fault | 22 |

Seed 2000000013 was the cascade, at bcd2dc1. One worker machine is cut off for 75 s; 9 healthy servers are evicted as unreachable, and 20 MB
move, several times what one server holds. In a first calibration, with disks up to 80% used, the same seed evicted 16, of which 7
as full, and copied 68 MB. Copies were still starting 60 s after the fault. That is the whole chain that the real cluster showed.

The rows for copies overstate the old policy's faults a little. Two of the 12 are overloads in which a lagging follower fetched a
few KB, and some of the 17 are servers that returned after a complete replacement. The checks now allow both.

## What it found in the new policy

- **A dead follower cost a fifth of the speed, for as long as it was dead.** A client refreshes a route only when the leader
  changes, so the follower stayed in it, and its suspicion lapsed every 10 s. Each worker then waited for one fetch again. Five
  seeds had 76 to 86%; the two that were rerun pass since a first attempt avoids every server that has failed.
  The old policy had the same fault. At first any message cleared the failure, which left a job at 72% beside a server with 60% loss.
  Now only a request that the server completes as a leader does, and that seed keeps 90%.
- **A server with 60% loss got four healthy ones evicted.** It alternated between up and down. While it was down, only the link from
  the control leader counted, so each control leader in turn blamed itself. That seed passes at 2f5903b.
- **Uniform loss of 3% of all messages moved a survivor** in about one seed of 1,000, because a lost probe made a link unreachable.
  Repeating the probe left one such seed in 2,500. It passes at 2f5903b, but its variations were not run there.

## Campaigns

The machine was shared, and gave these runs about three cores, so they are far short of the 100,000 seeds that were planned.
They ran on commits from 980460b to 2b97879.

| Class | New seeds | Failed |
|---|---|---|
| protocol | 4,000 | 2: survivors moved under uniform loss (6000697, 6002641) |
| features | 1,500 | 1: the same (1000010542) |
| stability | 48 | 3: the server with 60% loss (2000001002), and two speeds |

None lost data or gave a wrong answer. [Seed campaigns](seed-campaigns.md) explains these failures, and has the later runs.

## Wrong guesses

- Live bytes of 30 to 60% of the quota gave disks of 60 to 80%. Free segments, garbage and pinned tuples add a quarter of the quota.
- Links of 4 MiB/s looked generous beside 50 KB/s of writes. Heartbeats, routes and probes do not scale down with the data, and
  filled the link of the control leader, which was then blamed before any fault.

## Old seeds

A seed that passes after a change proves little, because any change shifts its draws. `--variation` keeps the parameters of a seed
and changes the draws. The six open seeds of [remaining stalls](remaining-stalls.md) pass, and so do 150 variations of each. Their
variations were not run on the old code.

## Not modelled

The feedback loop of a disk is in the real file system, so simulated copies are limited only by their pieces in flight.
