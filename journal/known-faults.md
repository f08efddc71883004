# Faults that the first release listed as known

All runs were on one 32-core machine that other work kept busy, in the dev profile.

## An open that outlives its space

`Open` and `CreateSpace` acted on a name. Reading them showed a third case that needs no delayed packet: assignment epochs start
at 1 for each process, so a slow worker of a deleted job could open the same name and epoch of a resubmitted one.

| Option | Verdict |
|---|---|
| Keep the names of deleted spaces | Unbounded, and a new field in the snapshot. |
| Epochs that are unique in the cluster | Old log entries would apply with another result. |
| Name the number of deletions | Enough for safety, but a stream of deletions of other spaces could starve a recovery. |
| That, and the highest space id; or the process id, for an assigned worker | Chosen. Both numbers follow from the stored state. |

An assigned worker pays nothing. Another client pays one more commit in each open, once any space has been deleted. An open whose
caller is still waiting learns the new version and repeats itself, so it can take effect after the deletion. No protocol can tell it
from a program that started a moment later. The old commands remain, for old logs.

## The test that failed at a load of 300

The suspect was the write from an idle engine. I ran the six commands of `workloads_that_kill_nodes_verify_every_tuple` on 2 cores
beside 20 busy loops. Five passed in all 28 runs. `churn` failed in 4 of 6, and in 6 of 8 with a better message: the session rows that
remained belonged to the benchmark's own channels. The driver killed its generators, and aborted its receiver, on their last event,
before their `finish` had committed. It now waits for them: 23 of 23 runs passed. The first message is lost, so that this was the same
failure is an inference. The test is unchanged, and 22 more runs of all six commands passed.

Reading the inline write found no bug. A wrong guess: that a leader whose *writer thread* hangs would keep its shard forever, since it
sends heartbeats and applies only durable entries. It transfers the leadership, and a test says so. The new test stops a real
server's tuple threads at their next write with ptrace. It passed at once. `LD_PRELOAD` would miss raw system calls, and freezing a
file system needs root.

## Chunks of a put that never completes: bounded, not freed

They are needed as long as the process can resume, even after a divergence, and `finish` before the frontier call is refused. So
only `job cancel` makes them garbage, and only those of one call for each process. That is no more than the completed put would
have kept until the deletion of the space. I built none of these:

- Free the last call's chunks when the process finishes. Wrong: its tuples may exist, all or some.
- Ask the tuple shards. They have no index by producer, and drop the row that would answer in the same feed update. Each finish
  after a large put, the usual case, would cost a scan.
- Fence and gather before a cancel. It needs a new stored state of a job, and a chunk does not name its tuple shard, so a partly applied
  batch would stay undecided.

They have since [been freed](bugs/cancelled-put-leaves-chunks.md), by the command that cancels.

## The disk quota

Three servers with 268.4 MB each; the figure is the peak of any data directory, sampled every 20 ms.

| 300 producers of 1 MiB tuples | Peak, MB |
|---|---|
| before | 327 |
| proposals in flight limited by the capacity; pressure not sampled at ticks; logs report new files at once | 282 |
| and the cleaner waits for its removals at `Exhausted` (three clusters at once) | 260, 262, 279 |
| and a reserve of 1/8 instead of 1/32 (the same) | 235, 243, 237 |

The three changes of the second row were not measured apart. In the run with 279 MB, one server's log kept growing 1 MiB at a
time far into its reserve. I take that for a follower that was appending committed entries, and did not prove it. Refusing those
appends would make the quota exact, but the releases that free space are behind them in the same log, so it could deadlock.
Counting a follower's lag as in flight would let one hung disk stop all puts. So the reserve grew, only below 8 GiB. The price:
170 MiB of 1 MiB tuples now make a 256 MiB quota `Full`.

A server that missed the replacement of all 170 MiB peaked at 315 MB, since it kept the old payloads until the new were installed. On
a real disk that import could never finish. It now frees each payload that lies below a listed id and is not listed: 248 MB.
Pausing an import for room would pin the leader's payloads, so it fails instead and keeps its files for the next try. The new test
first waited for `healthy`, which a full server never is, and so timed out with the larger reserve although every replica was current.
It now waits for full replication.

Checkpoints of one chunk are still admitted without limit, because refusing them could keep a full cluster from draining.

## "No leader for 5 s"

It was a false alarm of the router. A restarted server has a new port, so the first connection to it fails, and the router suspects
it for 10 s. The take then reaches it and blocks. No reply clears the suspicion, queries avoid a suspected server, and reports of
others about one do not count. With a `deadline` that was a fatal error. A redirected request now has a query sent along with it.

With 64 blocked takes and one returning server of four, 6 and 5 warned before, and 0 and 0 after. Three earlier attempts showed
nothing: a 150 s soak and `put-take` have one blocked take for each run, and `tuple take` is a series of 1 s calls.

## The fault harness

It had missed three planted bugs, each for the reason that its journal guessed. A worker that faults replace is behind its successor.
So a thread now opens one name three times throughout the run, and has the replaced incarnations put and checkpoint while they are level.

| Planted bug | Result (seed 5, one run each) |
|---|---|
| no fence | caught by the first process: a fenced put succeeded |
| trim before the checkpoint commits | caught by the first process: the log was trimmed under the replay |
| vote with an old disk | caught with `--servers 3`: 16 lost tuples, 48 `exactly_once` violations; **missed** with the default 4 |

The last needs a new fault, in which the old disk's vote decides. Three versions of it found nothing. The first chose three servers
that need not share a shard. The second copied the directory of a stopped server, and the witness distrusts a copy from an earlier
boot for that alone, so the copy is now of a paused server. The third ran with 4 servers: the fourth, which stays up, sent a
heartbeat with a commit index that the old log lacked, a check that the planted bug leaves intact. Without the bug, 15 rounds of this
fault passed in its final form. The new kind of fault changes the schedule that each seed draws.
