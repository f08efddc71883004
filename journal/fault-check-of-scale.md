# The independent check of a month, of scale, and of real models

**Problem.** No run had shown whether a cluster stays level through the failures of 30 days. Relayed fences, differences of maps and closed connections then changed the paths on which
every recovery depends, and gangs, directories, files, `exec`, ensembles and restricted credentials were written at once. A model that wrote none of them listed what the manual promises, and
checked each promise. Those of [the earlier checks](fault-check-of-recovery.md) are checked in every run too.

## An accelerated month

`tools/testbed/accelerated_month.py` runs a recorded job of 12 Python workers on 6 servers and 12 agents, with a lease of 3 s. In each of 30 *days*, five machines are lost for good and
replaced, the job is suspended twice, and 12 s pass without a fault. That makes 135 agents, 15 servers and 60 suspensions in 12 minutes. Three servers and seven agents run throughout.
It does not accelerate traffic: a run has half a million calls, where the brief has that many in 2 s.

Each cell has the medians of the first, middle and last ten days. Each run had 4 cores of a machine whose load varied from 25 to 300, and the times vary with it.

| | d6af04a5 | 06673af5 | 63dca206 |
|---|---|---|---|
| Calls; restarts; violations | 458,328; 853; none | 498,576; 855; none | 454,512; 854; none |
| Files in the rendezvous directory | **9.5, 14.5, 19.5** | 7, 7, 7 | 7, 7, 7 |
| Failed connections a second, without a fault | **7, 36, 51** | 0.1, 0.1, 0.1 | 0.1, 0, 0 |
| Memory of a server, MB | 151, 190, 213 | 176, 204, 217 | 173, 198, 213 |
| Disk of a server, MB | 349, 387, 398 | 357, 390, 391 | 362, 388, 389 |
| Descriptors of a server | 166, 168, 169 | 178, 179, 179 | 177, 177, 178 |
| Memory of an agent, MB | 24, 24, 24 | 23, 23, 23 | 25, 25, 25 |
| Descriptors of an agent | 64, 84, 103 | 50, 50, 49, without the pool | 52, 55, 55, without the pool |
| Session rows | 360, 360, 360 | 360, 360, 360 | 360, 360, 360 |
| Agents in `status` | 37, 82, 127 | 37, 82, 127 | 37, 82, 127 |
| Removed servers in `status` | 2.5, 7.5, 12.5 | 2.5, 7.5, 12.5 | 2.5, 7.5, 12.5 |
| Control logs of all servers, MB | 30, 54, 75 | 30, 52, 71 | 30, 56, 71 |
| Median call, ms | 4.4, 1.7, 1.5 | 4.0, 4.0, 4.0 | 1.5, 1.8, 1.9 |
| p99 of a call, ms | 25, 16, 10 | 12, 12, 12 | 19, 15, 32 |
| Processor time of all servers for a step, ms | 125, 82, 85 | 86, 89, 92 | 82, 92, 102 |
| The test | failed | passed | passed |

| What grows | Cause |
|---|---|
| Rendezvous files and failed connections | Removed servers were never forgotten. Fixed. |
| The descriptors of an agent | First taken for a leak. They are connections to dead holders, in a pool of at most 64, and had stopped at 104. The test now leaves that pool out. |
| The memory of a server | Most of it is huge pages that the allocator keeps. With `MIMALLOC_ALLOW_THP=0 MIMALLOC_PURGE_DELAY=0`, a further run at d6af04a5 had 25 MB on day 1, 45 on day 10, 54 on day 20 and 59 on day 29. That growth [ends at about 75 MB](bugs/server-memory-in-the-accelerated-month.md). |
| Agents in `status` | A lost agent is listed for 15 minutes, which is longer than the run. So the run does not show that they are forgotten. |
| Removed servers | One row for each stays, so that it is refused if it returns. |
| The processor time for a step | It rose by 6% and by 23% in the two later runs. Load of the machine is the likely cause, but a quiet run has not shown that. |
| The control logs | Their segments double in size from 64 KiB. The run is too short to show their limit. In a longer one they stayed near 80 MB from day 33 on. |

## The promises

| Promise | How it was checked |
|---|---|
| A replaced incarnation completes no call, although fences pass through relays and shards log fewer checkpoints. | In every run of the harness, level incarnations now put, take and record on shards that they never used, before and after a durable checkpoint. Runs with 5 and 6 servers use relays. |
| A server that gets only differences has the map of the leader, and a removed one can return. | The fault `remove-server`, and every fault that restarts a server on another port. |
| A directory is restored whole, from memory or streamed, also as the part of a stream. | One in four processes of the harness; `--large-values`. |
| A file is one put or take, and a replay writes it again. | `--large-values`; 12 lengths around the boundaries of chunks in `test_values.py`. |
| A slice equals that of NumPy. | 320 random slices and their replays. One array of exactly 4 GiB was put in 10 s, sliced, taken in 17 s and replayed. |
| A gang is one worker: one incarnation, one checkpoint, and no restart without a cause on one of its machines. | `--machine-count`, with streams that exchange hashes through `TUPLELOG_LAUNCH`. No MPI library was used. |
| A script under `exec` gives the result of a run without faults, and a marker captures no mixed set of files. | `test_executables.py`, also with hot standbys and as a gang. |
| The members of an ensemble agree on each list and on the outcome of each collective, and a tuple that `take_from` missed never appears. | `test_ensembles.py`. Its first two versions passed, but retired only 5 members within a collective in eight runs, because each successor advanced a little. Successors now exit at once. |
| A restricted credential allows only its commands. | 22 commands with four credentials in `test_values.py`. No request was forged. |
| Stored data and logs of the previous format continue. | The recorded job through an upgrade from d6af04a5, and a replay of its large collectives. |

## Findings

No run lost a tuple or gave a wrong answer.

| Finding | Effect |
|---|---|
| With a credential for another space, `tuple take` and `tuple read` wait for the space to be created. | They hang without a message, instead of failing. |
| The manual said that a finished external process keeps no checkpoint. | It does, until `process finish`. The manual is corrected. |
| `test_minority` saw a put complete after two of three servers had got SIGSTOP. | The test was wrong. SIGSTOP wakes one thread, and the others run until that one is scheduled. At a load of 150, 20 of 1,494 such puts completed, and none of 1,046 once every thread had stopped. The testbed now waits for that. |
| `test_lossy_machine` moved the workers of a machine with a small MTU after 16.7, 24.5, 25.6 and 27.4 s, and twice after 11 s. | Its limit is 15 s. On the same loaded cores d6af04a5 took 19.2 s once, and 11 s three times. That may be a regression, as from renewals at only two servers, but the runs are too few and none was traced. |

## Runs

All ran in the development profile, on 4 cores.

| Commit | Options of the harness | Logical calls | Faults | Result |
|---|---|---|---|---|
| d6af04a5 | `--seed 101 --seconds 60 --only-recovery remove-server` | 64,236 | 3 | The new check of replaced incarnations left checkpoints of its own. With empty ones, a run of 20 s passed. |
| 86d55dc0 | `--seed 102 --seconds 150 --large-values` | 163,576 | 27 | passed |
| 96f1913f | `--seed 103 --seconds 150 --servers 6 --standby` | 179,831 | 33 | Cut short: another program had used all process ids. Only `completion` failed. |
| 96f1913f | `--seed 104 --seconds 150 --servers 6 --standby` | 116,404 | 31 | passed |
| 06673af5 | `--seed 105 --seconds 150 --servers 5 --large-values` | 123,239 | 36 | passed |
| aed29253 | `--seed 106 --seconds 120 --agents 4 --machine-count 2` | 84,480 | 32 | passed |
| aed29253 | `--seed 107 --seconds 240 --agents 4 --servers 5 --machine-count 3 --large-values` | 185,392 | 37 | passed |
| db52ef8a | `--seed 108 --seconds 270 --servers 5 --agents 5 --standby --machine-count 2`, with `--only` four impairments | 288,375 | 5 | passed; the longest call took 15.3 s |
| f2fd0555 | `--seed 109 --seconds 100 --servers 3 --standby warm --spares 1 --large-values` | 80,070 | 24 | passed |

At 3adc76a6, 130 of the 134 probes of the testbed passed. Two of the others are above, and two expected the old limits of values. At db52ef8a, four more schedules of ensembles,
with sliced reductions, and six of `exec` passed.

| Commit | First seed of each class | protocol | features | limits | streams | Failed |
|---|---|---|---|---|---|---|
| 86d55dc0 | 30000 | 100 | 60 | 20 | 30 | none |
| 96f1913f | 31000 | 60 | 30 | 10 | 20 | none |
| 6c96f0e0 | 32000 | 300 | 150 | 40 | 80 | none |

At 63dca206, 59 of 60 seeds of the class of gangs passed, from 5000033000. In [the other](seed-campaigns.md#still-open), two shards wait for an operator.

## The last record

These ran on the final product code, 85ed1473, three at a time on 4 cores.

| Options of the harness | Logical calls | Faults |
|---|---|---|
| `--seed 201 --seconds 330 --servers 6 --agents 4 --machine-count 2 --large-values` | 83,358 | 50 |
| `--seed 202 --seconds 150 --servers 5 --standby --spares 1 --idle-takers 64` | 53,830 | 33 |
| `--seed 203 --seconds 170 --servers 3` | 36,658 | 36 |
| `--seed 204 --seconds 120 --only slow-consumer,fill-server-disk` | 57,655 | 3 |
| `--seed 205 --seconds 100 --servers 5 --standby --only-recovery remove-server,crash-during-promotion,drain-machine,lose-holders` | 35,340 | 5 |

All passed: 266,841 calls under 127 faults, without a violation. The longest recovery took 11.6 s, and the longest call 11.8 s. So did 250 seeds of the simulator, from 40000 of
each class (120 protocol, 30 features, 60 limits, 20 streams, 20 gangs), and the five probes of full clusters. **This check ran no seed of the stability class,** at any commit.
