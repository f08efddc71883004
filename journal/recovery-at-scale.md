# Recovery at the target size, on one machine

## Problem

Nothing had run with more than 800 worker processes. The target was 6,400 of them, 800 agents and 20
servers on one 32-core VM with one disk. Builds and other benchmarks shared the machine for most runs,
so the load average at the start is given. It also remembers the previous run, so it overstates the
load of the quiet ones. Every figure is one run unless it says otherwise.

No run gave a wrong answer, crashed a server or restarted a survivor, even with 20 times the load
offered that the machine could carry. Descriptors (about 8,000 per server, from 160,000 connections in
all) and false elections (one in a run that logged them) were expected to be problems and were not.

## Rack failure

`rack-recovery.md` continues this section, and corrects its guesses about the limit.

| Change | Load | Offered | Carried | Recovery | Longest stall |
|---|---|---|---|---|---|
| None, 1,600 workers | 103 | 20,000/s | all | 11.6 s | 1.1 s |
| 6,400 workers, huge pages off | 68 | 100,000/s | 13,500/s | 25.0 s | 8.8 s |
| The same | 12, rising | 100,000/s | 16,200/s | 28.9 s | 6.2 s |
| Route queries go to the leader, and later under overload | 46 | 300,000/s | 22,600/s | 27.6 s | 12.6 s |
| And: query timeouts back off; workers at a low priority | 95 | 300,000/s | 13,800/s | 24.8 s | 11.7 s |
| The same | 91 | 16,000/s | the benchmark hung | | |
| And: victims are looked up before the load | quiet | 300,000/s | 22,500/s | 20.6 s | 7.8 s |

At 18,000/s three runs recovered in 16.8, 15.7 and 35.0 s, with stalls of 2.7, 2.7 and 5.7 s. A compute-bound
run took 42.3 s, and a full restart 55.2 s. The load varied too much for this table
to show what each change gains in throughput.

- **Memory.** 1,600 workers took about 9 MB each, because mimalloc asks for huge pages. Without them a
  worker has 2 MB. Only the benchmark's workers turn them off.
- **Handshakes that cause handshakes.** A request unanswered for 250 ms made the router ask another
  server for routes. That needed a TLS handshake, which took more than 250 ms when 6,400 processes
  started, so it asked the next. 12 to 14 s after the start there were 385,000 sockets.
  Sending the query to the leader, which is already connected, changed nothing by itself: the guess
  that blocked requests caused them was wrong. Doubling the timeout of a failed query gave 152,000
  and 203,000 in two runs. Most of the others are opened later, when they are needed.
- **A hang of the benchmark.** The fault came 30 s late, when the workers had finished, and the driver
  waited for recoveries that could not come. Between the start of the load and the fault it listed
  6,400 processes and read a file for each. That this took the time is inferred, not measured.
- **The limit is the cost of waking a cold process.** A worker used 90 µs of CPU per wakeup
  (`/proc/PID/schedstat`), and about 500 µs per call, against 37 µs when 200 workers share a process.
  The profile is flat: no user function has 1%. `strace` shows two wakeups per timer, because tokio's
  wheel cascades, and the router's timer fires even when its request has completed. Cancelling that
  timer was not tried. The 20 servers cannot batch at 1,000 calls/s each: they used 10 cores and
  35,000 disk writes a second, where 3 servers carry 150,000 calls/s on the same 10 cores.
- **The scheduler adds to it.** Each worker is a session, and so a scheduling group. With 10 cores
  idle, the busiest server threads ran 25% of the time and waited for a core 35 to 45%. Lowering the
  workers' priority was meant to end that, and did not; its gain is not shown by any run, and it
  lets builds starve the workers (a recovery of 35.0 s, against 15.7 and 16.8 s). Turning
  `sched_autogroup_enabled` off is the experiment to make, on a machine that is not shared.
- **What remains of a recovery** after the lease is `open`: 320 processes fence 80 shards each, over
  40 new TLS connections each, on cores that are already busy. The replay takes milliseconds.
  Verifying the one server certificate once per process would be the next thing to try.

## Checkpoint storm

6,400 processes, 3 servers, 150,000 calls/s offered, quiet machine. Chunk writes were already limited
at the disk.

| Budget per server | Window | Storm | Worst second | p99, steady to storm | Upload rate |
|---|---|---|---|---|---|
| 8 MiB | 16 MiB | 6,400 × 256 KiB | 0.47 | 99 to 1,529 ms | 220 MB/s |
| 1 MiB | 16 MiB | 6,400 × 256 KiB | 0.80 | 72 to 323 ms | under 67 MB/s |
| 700 KiB | 16 MiB | 1,000 × 1 MiB | 0.98 | 41 to 86 ms | under 130 MB/s |
| 1 MiB | 4 MiB | 10 × 100 MB | 0.99 | 35 to 56 ms | 94 MB/s |

Three earlier runs at load 58 to 95 had a steady p99 of up to 6 s, and said nothing. Nor did the two
runs of the committed code, at load 100 to 144 (6,400 × 256 KiB and 64 × 25 MB at 100,000 calls/s: worst
seconds 0.69 and 0.63, steady p99 4.9 and 2.9 s, neither storm finished). The rows above set the same
budget and window through temporary environment variables, and ended before the budget would grow.

A large upload was charged 4 MiB and had 16 MiB in flight; now the two agree. The price is that a
lone checkpoint sends one chunk at a time.

A fixed small budget would starve a job whose ordinary checkpoints need more, and late checkpoints
break the 60 s promise. These options were reasoned about, and only the last was built:

| Option | Objection |
|---|---|
| A fixed rate | No one value suits three servers on one disk and a rack of NVMe servers. |
| Feedback from the commit latency of tuple shards | The best signal, but it needs a new heartbeat field, and tuning for which there was no quiet machine. |
| A budget that grows with the age of the oldest request | Under lasting demand every checkpoint then waits for that age. |
| Double after 30 s of unbroken backlog, halve after 60 s without any (chosen) | A storm that outlasts 30 s gets faster, and slows calls more. |

Waiting uploads also asked for routes every 250 ms, up to 25,000 queries a second. They now ask every
2 s. That was not measured by itself.

## Capacity

Taking 1 million uncached tuples back took 50 s at load 100, since each is one disk read, so the run
of 10 million counts them instead. Merging adjacent reads would also speed up a replay from disk.

The first use of a shape waits until its index is built, one commit for each 2,048 records. With four
new shapes at 10 million tuples that took 18 s on a quiet machine and 32 and 36 s at load 77 and 135. Readers whose
index was ready waited at most 60 ms meanwhile on the quiet machine.

## Control shard

8,000 agents and 64,000 processes worked at the first attempt. They share 1,000 sets of connections:
with their own, the leader would need 72,000 descriptors, and the machine allows 20,000.
