# Replacements that start early

## Problem

A lost machine cost the lease, then the start of the program, then the download, and then the replay. Only `--standby`
overlapped anything with the lease, and it needs idempotent effects. A Python model needs 5 to 20 s before its `open`,
which even a standby paid. Two constraints held: no survivor may be fenced earlier, and by default no code may run
twice at once, because the manual allows effects before `open`.

## One mechanism, three modes

Every worker of a silent machine now gets the standby row that only `--standby` had. The mode says where the shim holds it.

| Mode | Held | Becomes the worker by |
|---|---|---|
| cold | before `exec` | the command that ends the lease |
| warm | in its first `open` | the same |
| hot | nowhere | its own promotion |

The mode is not stored in the row. It follows from the job, the stream count and whether the worker is open, and each
change of those ends the standby. The first two stored variants encode as the `bool` of format 8 did.

| Option, compared by reasoning | Why not |
|---|---|
| Warm by default | A program that truncates a file before `open` would do that beside a live original after any outage of 1 s. |
| Hold a warm standby at the control leader, in `DescribeStandby` | It would have its connections ready. But a spare has no process to ask about, so the shim needs a gate anyway. |
| Reserve the slot only in the memory of the leader | The agent would need a second way to learn of it, and a new leader would forget it. |
| Make the standby's agent a holder, so that the copy is pushed | Pushes yield to calls, and wait for 3 s of silence and a report. The agent now runs the ordinary search without a worker, and the worker joins that download. |
| A cold standby after 1 s | It needs only the time of a download. At a quarter of the lease, a brief outage moves no checkpoint. |

The standby file is gone. Its shim polled it every 100 ms, and a cleaner of temporary files could have released a cold standby.

## Spares

A spare is a warm standby without a process. It has no row: the assignment list names the groups, and the agent gives a
spare to whichever worker of the group starts there. So crashes, standbys and handovers needed no code of their own. The
agent appends the assignment to the record of the spare, renames that, and only then signals the shim.

**Identity.** If only spares lacked `TUPLELOG_RANK`, a program that reads it with a default of 0 would pass every test and be
wrong after a recovery. So no worker of such a group has it.

**The pinned program.** A spare hashes its files hours before it runs. A declared file that changes meanwhile would be
read with other contents than its digest, and a spare of an edit that was since reverted would fail a healthy job. So the
client compares inodes and change times after the wait. If one differs, the worker starts anew, without a failure. For
the same reason the cluster file is read after the wait; the first version cached it, with credentials that may expire.

**A mistake.** The shim closed its socket before it killed the descendants of a discarded standby. `open` then returned an
error in each MPI rank, whose error path ran beside the live original. The fault harness found that, in a run by a model that had not written
the code. A waiting worker is now stopped and killed as a whole, and a client that sees the end of the socket kills itself.

## Proof of death

`node declare-dead` names the execution of each agent, so a delayed copy spares a rebooted machine. It waits for 1 s of
silence, which turns a mistyped name into an error, and costs little: detection takes as long.

| Evidence | Used |
|---|---|
| The agent returns with its data directory, in any boot | Yes. It reports its workers as ended, which now also activates a warm standby. |
| An agent of the same name registers from another boot, with a new id | No. Names can be duplicated, cloned images share `/etc/machine-id`, and the DMI id needs root. |
| An agent has killed its workers at SIGTERM | No. It is a proof, but a rolling restart of the agents would then move every worker to a spare slot. |

## Why standbys gave no earlier start under saturation

The guesses were that starved agents made the silence look widespread, or that no agent counted as usable. Both were
wrong. The logs of `bench rack-failure --servers 10 --racks 20 --standby` on 16 cores give these times in seconds after the
fault. Each column is one run, and a range is over the lost workers.

| Stage | 0.7.0, 3,200 workers, 47,500 calls/s | Without priority, 1,600 workers, 23,750 calls/s | Unsaturated: the first row of the next table |
|---|---|---|---|
| The leader places the standbys | 1.2 to 1.5 | 1.2 to 1.4 | 1.1 to 1.2 |
| The agent has started the shim, or assigned the spare | 2.2 to 11.3 | 1.3 to 5.3 | 0.01 later |
| The last program runs | 20.8 | 7.5 | |
| The last `open` returns | 32.9 | 9.8 | 1.5 to 1.7, with 100 MB |
| The last worker has caught up | 33.9 | 10.6 | 4.6 to 6.1 |

A recovery in the second run used 20 ms of processor time. So it is run-queue delay, and about two thirds of that precede the `main` of
the worker. A priority for recoveries must therefore cover the agent and the shim too.

Each tick of the leader places all that it knows of in one command. A rack takes one to four ticks, because its last heartbeats are spread
over 200 ms. The end of the lease was two commits in series, and is now one. A promotion in the first 1.5 s of a new leader
now waits there, instead of retrying with a backoff of up to 250 ms. Neither gain was measured by itself.

Two intervals remain: the tick of 100 ms, and those 1.5 s, which protect the machines behind a deposed leader. The lease of a rack
with the control leader ends 10.6 s after the fault, because it starts at the election. Counting the earlier silence would
fence a rack that is cut off for 10.3 s, which survives today. The round trips of an open are still in series.

## Results

`bench ensemble --processes 24 --checkpoint-bytes 100MB --servers 4 --racks 4 --processes-per-agent 6 --start-seconds 15`, on 16
cores. Six workers are lost with the control leader. The runs were not alternated with an older release, which has no such option.

| Options | The last `open` returns, s | Time lost, s | Step, ms |
|---|---|---|---|
| `--standby --spares=2`, fault at second 17, 18 and 19 | 1.5, 1.7, 1.5 | 4.6, 4.2, 5.8 | 207.0, 207.2, 208.6 |
| `--standby`, one run | 16.7 | 19.0 | 207.5 |
| `--standby=warm`, one run | 16.6 | 20.9 | 206.9 |

Spares save the whole start. The rest is the replay of the oldest checkpoint, of 2.5 to 4.4 s. A warm standby starts its program at 1.2 s
instead of 10.6 s. The gain of the cold download by itself was not measured.

`bench rack-failure --processes 1600 --servers 10 --racks 20 --rate 23750`, on 16 saturated cores, as root. Each figure is the last of 80 lost workers, in one
run. The two builds differ by more than the priority, such as by the home servers and a shorter checkpoint period.

| Seconds after the fault | Hot, without priority | Hot, with | Cold, without | Cold, with |
|---|---|---|---|---|
| Standbys are placed | 1.4 | 1.3 | 3.2 | 2.6 |
| Their shims run | 5.3 | 1.5 | 4.6 | 2.8 |
| The lease ends | | | 10.7 | 10.7 |
| The program runs | 7.5 | 1.7 | 12.3 | 11.1 |
| `open` returns | 9.8 | 2.0 | 14.1 | 12.0 |
| Caught up | 10.6 | **2.7** | 14.8 | **12.1** |

The default misses 12 s even at this quarter of the full size. The lease leaves it 1.3 s, and the open takes 0.9 s of those.
