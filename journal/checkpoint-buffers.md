# Reused checkpoint buffers

## Problem

Five failures a day at 40 s each cost a run 0.2%. Peer checkpoints cost it 12 to 30% at 100 MB on two-core machines, and
18% for 6,400 coupled processes of 5 MB. A shorter period would improve the recovery and make that worse, so only a cheaper
checkpoint improves both.

A checkpoint was copied seven times, but the cost was new pages: allocating, mapping and freeing took half of the agents'
time, and encryption 6%. Each copy was a write-sealed `memfd`, which can never be reused. Processor milliseconds for 100 MB:

| | Sealed copies | A standalone prototype with reused buffers |
|---|---|---|
| Pause of the program | 69 to 76 | 9 |
| Worker: new `memfd`, hash, free | 85 to 102 | 6 |
| Sending agent | 140 | 28 |
| Holder | 120 | 64 |
| Total | 430 | 105, without TLS records |

The write seal had a second fault: before Linux 6.7 a shared mapping of such a file fails with EPERM, so on 5.10 no holder
ever had a copy, and nothing said so. The tests of the buffers, of their reuse, and of a recovery from a holder now pass on
Debian's Linux 5.10.223 under QEMU. Linux 4.18 itself was not run.

## Options that were rejected

| Idea | Why not |
|---|---|
| `fork` | It pauses 2 ms, but the next pass over the state takes 83 to 100 ms instead of 6. |
| Deltas | In Veros, 85% of the pages change in one step. |
| Compression | Byte shuffle and LZ4 give a factor of 1.58 on Veros for 53 ms. That pays only on a saturated link. |
| Staggering, erasure coding | Neither lowers the age of the oldest copy. |
| A shorter lease | Brief outages would restart live processes. Standbys do this safely. |
| Two alternating buffers in each worker | It needs no protocol, but 5.4 times the state instead of 4.4. |
| A reader count in the shared memory | The agent would need a writable mapping, a crash would leave the count stuck, and the simulator would not see it. |
| Receiving over the older of two copies | It saves the spare buffers (4.0 times the state), but a machine and one holder lost during a transfer would cost a replay from the durable checkpoint. |
| `MADV_FREE` on the copies of a holder | The kernel would drop them instead of killing anything, without polling. But it reclaims them with the page cache, so a model that writes output would lose its copies on a machine with plenty of memory. Reasoned, not measured. |

## The design

**Who may overwrite a buffer** is decided by reference counts, so no rule can forget a reader. A flush, a queued frame and the
loan to the agent each hold a `Bytes`, and the pool hands out only a buffer without any. The loan lasts from `Save` to
`Released`. The agent starts no transfer outside of a loan: if a holder has lost a copy, it asks the worker to save it again.
The simulator writes checkpoints through the same pool, and catches a planted bug that ignores the readers.

The session gives up its newest checkpoint just before the copy, if a holder or the servers have it and no flush is due.
A program that then saves none, after an error or between two calls of `tuplelog_add_variable`, has nothing to flush, so a
checkpoint is due until it does.

**A torn local copy** was the trap. A crash during the copy leaves the agent a buffer with the header of checkpoint n and half
the bytes of n + 1. The restore noticed the digest, but then excluded the id n, of which a holder has an intact copy. It now
tells the agent to discard its copy, and asks once more for the same id.

**A lost copy** was inferred from a changed address of the holder, which fails with a fixed port, and for an eviction. Now the
leader's answer names the newest copy that any holder has reported, which covers all three cases with one rule.

**A new buffer** still costs page faults. Processor milliseconds for 100 MiB on a busy machine, four runs each:

| First write | First copy | First read | Later copies | Free |
|---|---|---|---|---|
| `fallocate`, then `memcpy` (chosen) | 93 to 113 | 1 | 10 to 12 | 26 to 31 |
| the same with `MADV_POPULATE_WRITE` | 96 to 108 | 1 | 11 to 13 | 40 |
| `pwrite` | 73 to 80 | 20 | 11 to 13 | 40 |
| private anonymous memory, for comparison | 68 to 71 | 1 | 10 to 13 | 16 |

Populating gains nothing, and `pwrite` cannot serve a strided array or a `read`. `fallocate` also turns a lack of memory
under strict overcommit into an error instead of SIGBUS. A spare buffer is freed on another thread.

**Pieces** of 256 KiB instead of 128 lowered the total from 181 and 197 ms to 154 and 170; 512 KiB gave 172 and 181. A quarter
of the profile had been wakeups between the two agents. These runs alternated on a machine with a load average of 80.

## Memory

The old default let copies take a third of the memory, whatever the workers used. Now the agent reads `MemAvailable` and each
cgroup above it, counting the page cache as free, and samples again before workers could have used the rest at 8 GB/s. The
quota follows the lowest value of the last 30 to 60 s, because the use of a model rises and falls within each step.

The wrong guess was that this is enough. Three agents ran four workers of 160 MB each, in cgroups of 800 MB, with checkpoints
of 30 MB. The holders correctly kept nothing, and there were 190 OOM kills in 40 s. With no holder, no checkpoint could be
overwritten, so each worker kept two buffers, and all allocated at the same moment. Without an agent, the same workers
checkpoint at different times, and free each copy after its flush. So a machine without room for two further buffers for each
worker now tells them to behave exactly like that, until there is room for four.

The leader gives second holders only the memory that first holders leave. Before, the first processes to ask got two holders
and the rest none.

## Threads

6,400 workers and 800 agents could not start under a `pid_max` of 32,768, because a shim had four threads, and each aligned
checkpoint started one more in every worker at once. A shim now has one, and a second only during the start and while there is
output. Two permanent threads would have been simpler, but leave about 3,000 ids, and every worker starts a thread to read the
rendezvous directory when a server is lost. Checkpoints up to 2 MiB are hashed without a thread.

## Displaced processes

A displaced process took any spare slot of its holder. In a test with four survivors, one got all 8 processes, and the
slowest machine sets the step of a coupled job. A holder is now used only up to the load of an even spread; the others
download their checkpoint once.

## Results

`bindings/latency/measure_checkpoints.py` has one worker and three agents. The pause is the median in milliseconds, after the
first five checkpoints. The columns for 1 MB and 100 MB are from a quiet machine; that for 1 GB is from one with a load
average above 100. The sealed copies were not measured again with this script.

| | 1 MB | 100 MB | 1 GB |
|---|---|---|---|
| Python: a buffer, variables, a file | 0.3, 0.4, 0.4 | 11.2, 11.5, 11.6 | 92, 136, 153 |
| C: bytes, variables, a file | 0.2, 0.2, 0.4 | 11.6, 11.5, 12.1 | 131, 103, 123 |
| Fortran: variables, a file | 0.2, 0.4 | 12.3, 11.5 | 102, 108 |
| Fortran: bytes | 0.7 | 64 | 493 |
| the same, once the search for array descriptors was vectorized | | 25 | |

The first checkpoint of 100 MB pauses 81 to 109 ms. All machines together spend 167 to 182 ms of processor time on a later one,
where the goal was 150; 24 processes that checkpoint at once spend 283 ms each, and pause 16 ms. Their peak memory is 4.57 times
the state, with the memory of the agents and programs themselves. A lone process has 6.5 times, because each of its two holders
keeps a spare buffer for it alone.

`bench rack-failure` on one quiet machine of 32 cores, with a `pid_max` of 32,768:

| Processes | Offered rate | Runs | Recovery, s | Survivors restarted |
|---|---|---|---|---|
| 960 of 10 MB, the fault at 78 s | | 1 | 20.9, from a checkpoint of 9.2 s | 0 |
| 6,400 | 75,000/s | 1 | 23.9 | 34 |
| 6,400 | 95,000/s | 4 | 26.9 and 27.3; one run timed out after 170 s; in one, a worker opened a finished process | 816 and 121 |
| 6,400 | the default, of which it carries 123,000/s | 1 | 34.2 | 135 |

The machine had at most 23,400 threads. Release 0.1.0 recovered in 15 s at 95,000/s and restarted no survivor. Now the 18 cores
of the workers are saturated, agents that only wait for a core are blamed as slow or unreachable, and their moves add load. At a
sixteenth of the size, the agents used 0.38 cores with sealed copies and 0.61 with these buffers and the link probes, under a
profiler; nearly all of that is wakeups. This is not solved.
