# The period follows from a recovery target

This replaces the choice of the period in [checkpoint-turns.md](checkpoint-turns.md). Its turns and its grid, and the sum for the deadline, still hold.

## The problem

The period was the shortest at which the whole cost of a checkpoint stayed at 2%. For 100 MB that gave 8 to 16 s, so a coupled job with hot standbys lost 11 to 15 s, of which 2 s were
detection and start. The only setting, the replay budget, also sets the flushes of processes without an agent, and ignores the cost and the link.

## The design

The period is 90% of the target, less the measured time until a holder has a checkpoint, less a download. Three measured bounds raise it, and the deadline caps it.

| Choice | Alternative | Why |
|---|---|---|
| The target counts the download and the replay | Count from the fault | The period cannot change the lease or the start. One default of 4 s then serves both 15 s with the lease and 5 s with standbys. |
| A stall may cost 2.5%, and all processor time 8% | One bound on the sum | Four fifths of the cost are background work, which is free beside an idle core. At 5%, 100 MB could not meet the target. |
| With hot standbys, a checkpoint that costs under 2% is saved every second | Always | It gains 2.5 s of 4 with them, and of 14 without. It would have doubled the checkpoints of every small worker, instead of halving them. |
| The first cost counts as an eighth | Ignore it, or believe it | It includes the allocation. Believing it made the first period 15 to 23 s, and ignoring it would make a pause of 5 s recur at once. |
| A period counts from the end of the last, not from the checkpoint | | A program saves at the end of a step, which had lengthened every period by up to two steps. |
| Each checkpoint's label carries a forecast, for `status` | A report from each worker that misses the target | Agents report labels anyway. On a slow network, every worker would have sent reports. |

A period is skipped if its replay would take less than an eighth of it. The rule that a log larger than the state makes one due is gone: the estimate includes the download of the log.

**A wrong turn.** That rule was blamed for the checkpoints of the paced benchmark, but its removal changed nothing there: the pacing sleeps outside calls, which counts as computation. A hidden call that declared
the sleep a wait made those workers save every 20 s. It was removed again, because no user's program could have done that, so it only eased the benchmark.

## The cost of a large checkpoint

A profile of 24 workers with 100 MB each on 9 cores, in milliseconds of processor time for each checkpoint:

| Pause | Hash in the worker | Encryption and decryption | Copies in the agents | Hash in the holder | Kernel, wakeups and the rest | Sum |
|---|---|---|---|---|---|---|
| 19 | 9 | 24 | 15 | 4 | about 35 | about 105 |

No page is allocated in a steady state. All workers pause at once, so the memory bus bounds what a coupled job loses. A C program that only copies gave, for the slowest of the processes:

| Copy of 100 MB, five rounds | 1 process | 24 processes | 24, two more runs beside a build |
|---|---|---|---|
| `memcpy` | 7 to 10 | 41 to 71 | 47 to 85; 79 to 139 |
| Non-temporal stores | 6 to 8 | 32 to 63 | 47 to 71; 49 to 101 |

The job lost about 55 ms in each period, so it was at the limit of `memcpy`. Non-temporal stores took its step from 209.1 to 206.6 ms in one pair of runs. Two other runs without them had 208.0 and 208.5, and five with them 206.4 to 207.6.
Huge pages for the buffer need `shmem_enabled`, which was `never` here, and `MADV_COLLAPSE` was refused. Hashing during the copy would lengthen the pause. The copies in the agents were left alone.

## The cost of a small checkpoint

With 1,600 paced workers, the threads of the stores took 7.3% of 16 cores in a profile: 2.7 ms for each checkpoint of 1 KB, nearly all in wakeups. A copy took three round trips and a sample of the free memory, its
worker got three messages, and a runtime with four threads woke a second one for most events. Now a copy of up to 256 KiB is one request on a runtime with one thread, and `Held` implies `Released`.

In one pair of runs, the agents' time for each call fell from 58 to 52 µs, less than the profile had suggested. The changes were not timed separately. With the later changes to the agents' reports, the store's thread takes 0.32 cores and the sync 0.10, or
0.9 ms for each checkpoint, by `schedstat`.

## Results

`bench ensemble` on 16 cores, 9 of them for workers and agents, beside builds on the other cores. Each new run has another fault second. 0.7.0 ran once, between them, and without the output sync.

| Options | Target, s | Lost, s | Step, ms | 0.7.0: lost, s; step, ms |
|---|---|---|---|---|
| `--processes 24 --checkpoint-bytes 100MB --standby` | 5 | 3.8, 3.9, 4.2 | 207.1, 207.6, 207.5 | 15.1; 207.9 |
| The same with `10MB` | 3 | 2.4, 2.2, 2.3 | 202.7, 202.8, 202.5 | 2.6; 204.0 |
| `--checkpoint-bytes 100MB`, 64 processes | 15 | 16.5, 17.4, 16.6 | 213.6, 213.7, 213.2 | 26.8; 203.4 |

**The last row misses its target on 16 cores, and its steps are 5% slower than before.** That target was set on 32, where one run on a quiet machine lost 14.5 s, with steps of 212.8 ms. Those steps probably
pay for 6.4 GB of copies at once on one memory bus, which was not checked. On 16 cores, 64 workers and their agents share 9: the copies take 4 to 5 of them, the cost bound raises the period, and copies were 3.6 to 5.8 s old.
The 21 replacements then need 0.4 s of processor time each at the same moment. Its third run, and one that lost 20.2 s with a copy of 6.3 s, are from a build before the syncs of a machine were shared.
The steps of the benchmark sleep, and the network is loopback. A link of 1 Gbit/s was tested only in virtual time.
