# The independent check of early replacements, reservations and exclusions

**Problem.** Standby modes, spares, home servers, reservations, exclusions, checkpoint shards and the new checkpoint schedule were written at once. A model that wrote none of them
listed what the manual promises of them, and checked each promise. The promises of [the check of streams](fault-check-of-streams.md) are checked in every run too.

## The promises

| Promise | Simulator | Real processes |
|---|---|---|
| No survivor is restarted or fenced before its lease, whichever servers are its homes | each end of an assignment needs a cause | `no_survivor_restart`, also with only UDP dropped; a cut of 7 s in `test_standbys.py` |
| By default no program starts beside a worker with a lease | a start needs the same cause | `no_early_start`; `test_standbys.py` |
| A warm standby or a spare runs nothing after `open` until the lease ends | it models no code for them | `test_standbys.py`; runs with `--standby warm --spares 1` |
| `declare-dead` ends the leases of a dead machine, and refuses a running one | not checked | two faults of the harness; the time that it saves is not checked |
| A drain moves workers without a wrong answer, within 60 s | drains among all other faults; no time limit | `DrainAgent`, `drain-machine` |
| An old disk never votes, even with an exclusion or a stop record, or on one drive | old disks beside dead servers and reboots; no drives or stop records | four faults of the harness; five cases in `test_restores.py` |
| A reboot beside a dead server needs no operator | a fault of its own | `reboot-beside-dead-server`, with the limit of 60 s |
| A slow or hung disk stalls no job for 60 s | two lasting faults, and stalls among other faults | `slow-disk`, `hang-disk` |
| A full cluster drains, or suspends its job with the shortfall and resumes it | the class `limits`, whose jobs all fit | `test_full_cluster.py`, for disk and memory, with the control leader and the workers killed |
| Checkpoints on their own shards survive damage and are freed | 0 to 2 such shards | every run; damage to their logs |
| With the new period and flush age, a recovery takes under 60 s and restores no checkpoint older than a committed one | `latest_checkpoint`, and the sync of the output | `bounded_delay`, `latest_checkpoint`. The recovery target itself is only measured by the benchmarks. |
| The faster call path changes no result | it does not run that code | every run, with and without datagrams |

## Findings

| Finding | Found by | Effect |
|---|---|---|
| The shim of a discarded warm standby closed its socket before it killed the children of the launcher. Their `open` returned an error, and their error handlers ran beside the live original. | the harness, with hot standbys and streams | Effects at a time when the job had declared none. Fixed; `test_standbys.py` fails without the fix. |
| With hot standbys, a machine whose agent alone was cut off lost its workers after 1 s. The invariant of the simulator had been loosened for it. | the reading of changed tests | An earlier fence than in 0.7.0. Fixed, and the invariant is restored. |
| A server with a hung disk kept the leadership of a tuple shard. | simulator, seed 1000010275 at 7f7152a5 | The job stalls for as long as the disk hangs. [Fixed](bugs/hung-disk-keeps-leadership.md). |
| A worker with one cut-off stream moved 6.5 s after the last call of its other streams, which had then finished. | simulator, seed 4000010099 at 7f7152a5 | A restart 3.5 s earlier than documented, of a worker that could not progress. The manual was wrong: the stall of any stream moves its worker, because that stream would otherwise wait for as long as the others make calls. `test_worker_stays_for_a_lease_after_the_last_call_of_any_stream` asserts the earlier wording, and is expected to fail. |
| While 6,000 other processes on the machine called `sync`, every worker that needed an output sync stalled for 157 s, without a message. | the harness, by accident | That run failed `bounded_delay`. Processes now share one sync, and a long wait for it is reported. |

An attack that failed: a server that starts while its rendezvous directory is not mounted leaves its stop record valid, so a copy from that stop is later trusted. It could
still form no quorum. Either its lagging peer had a later mark, or the start had redeemed the token without which the copy cannot readmit that peer.

`test_lossy_machine` failed in all three runs on the loaded machine, one of them on 0.7.0: the workers of a machine with a small MTU moved later than its limit of 15 s. It passed on 16 quiet cores at d3f9eb46, with 11.1 s.
`test_lost_file_lock` failed once at 620b8446, when 100 puts took over 60 s and the servers needed 8 s to open their logs. A busy disk is the likely cause, but that is not shown. Four later runs passed,
with takeovers of 15 s, where 0.7.0 took 16 to 20 s. Three more probes timed out during the 157 s above, and passed afterwards.

## Runs

All ran in the development profile, on 2 to 4 cores of a machine with a load of 100 or more.

| Commit | Options of the harness | Logical calls | Faults | Result |
|---|---|---|---|---|
| bbb375e7 | the defaults; `--seed 5 --seconds 400` | 220,886 | 77 | passed |
| bbb375e7 | `--only slow-disk,hang-disk` | 155,369 | 1 | The harness failed: it still traced an idle thread. |
| cdffdb77 | `--standby warm --spares 1 --seed 3 --seconds 90` | 21,276 | 20 | passed |
| 632c8ab2 | the defaults; `--standby --idle-takers 64`; `--only slow-disk,hang-disk --seconds 100` | 152,691 | 33 | passed |
| fe78db67 | `--standby --only drop-datagrams` | 9,678 | 2 | the stall of 157 s |
| fe78db67 | `--standby --seed 8 --seconds 300 --spares 1`; `--seed 9 --seconds 300 --servers 3` | 229,621 | 88 | passed |
| 7f7152a5 | the defaults; `--standby --only drop-datagrams,reboot-beside-dead-server --seconds 220` | 187,216 | 16 | passed |
| 7f7152a5 | `--standby --idle-takers 64` | 12,532 | 10 | the discarded warm standby |
| 9b410b3b | `--seed 21 --seconds 420 --servers 3 --standby warm` | 156,712 | 70 | passed |
| 620b8446 | `--standby --idle-takers 64`; `--seed 31 --seconds 240 --standby warm --spares 1 --servers 5 --agents 4` | 60,558 | 55 | passed |
| d3f9eb46 | `--seed 41 --seconds 200 --servers 3 --standby --spares 1` | 88,641 | 38 | passed |
| 01e79b9c | `--seed 51 --seconds 100`; `--standby --idle-takers 64` | 69,071 | 42 | passed |
| 590cbcb2 | `--seed 61 --seconds 30` | 46,601 | 12 | passed |

No run lost a tuple or gave a wrong answer, and the longest recovery took 11.9 s. At 620b8446, 116 of the 117 tests of the testbed passed, among them the upgrade from 0.7.0; `test_lossy_machine` was left out.

| Class of the simulator | Seeds at 7f7152a5 | Later |
|---|---|---|
| protocol | 500 from 10000 | 150 from 20000 at d3f9eb46 |
| features | 300 from 1000010000, of which one failed | 80 from 1000020000 at d3f9eb46; 16 from 1000030000 at 590cbcb2 |
| streams | 200 from 4000010000, of which one failed | 60 from 4000020000 at d3f9eb46 |
| limits | 60 from 3000010000 | 16 from 3000020000 at d3f9eb46 |
| stability | none | 4 from 2000000100 at 9b410b3b; 2000000196 at d3f9eb46 |

Seeds 1000010275, 4000010099 and [2000000196](home-servers.md) each passed at a later commit that had no fix for it, because its schedule had shifted. So a later pass of a seed shows nothing.

## The last record

The same harness and simulator ran on the final product code, 68a62da1, on an idle machine. The author of the last fix ran them.

| Run | Result |
|---|---|
| `--seed 71 --seconds 200` | 214,483 calls under 38 faults; passed |
| `--seed 72 --seconds 200 --servers 3 --standby warm --spares 1` | 248,414 calls under 33 faults; passed |
| `--seed 73 --seconds 200 --standby` | 36 faults; **failed** `completion`, and no other check |
| From seed 20000 of each class: 200 protocol, 150 features, 15 stability, 50 limits, 80 streams | passed |

In the failure, a worker with three streams was killed on a draining machine, restarted there, and moved 20 ms later. By the logs and the code, its shim killed the launcher and closed its
socket before it killed the launcher's children. In between, their `open` returned "Connection refused", which the harness recorded as a failed process. The successor continued, and no tuple
was lost. The shim now keeps its listening socket until the descendants are dead, so such an `open` blocks instead.
