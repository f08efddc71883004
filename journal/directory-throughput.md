# The rate of a streamed directory

## The problem

The goal is 70% of the slower of link and disk, with under 256 MB in the worker. A link of 625 MB/s was filled, but [a fast disk only to a third](restart-directories.md#measured).

The limit of a checkpoint is the write rate of the disks divided by the replicas that share one, so a third of `dd` for three local servers. That of a restore is the read rate. The
loopback link is no limit, but it charges the sender for part of the work of the receiver.

## Where the time went

One `perf` run on a busy Xeon, in ns for each byte:

| Thread | Upload | Download |
|---|---|---|
| The session | socket 0.30, copies within rustls 0.16, hash 0.14, AES 0.12, zeroing 0.03 | page faults 0.19, hash 0.16, socket 0.13, AES 0.09, copies 0.08; idle a quarter of the time |
| The files | read 0.31, zeroing 0.10, page faults 0.05 | write 0.50 |

The download was idle because its window was refilled only when half empty, which suits small tuples. `put_file` and `take_file` started a thread for each chunk, and waited for it.

## Options

| Option | Verdict |
|---|---|
| The reader hashes an upload (built) | It removes a sixth of the work of the session. |
| Chunk buffers are recycled during a transfer (built) | The page faults and the zeroing of chunks left the profile. Servers, and clients between transfers, keep no buffer. |
| One thread reads or writes ahead for `put_file` and `take_file`, which also starts the writeback (built) | See the table. |
| A window of chunks is refilled at once, and a download has that of its flush, up to 64 MiB (built) | In one run each on a busy machine, with the first three changes in both: restore 766 to 1,145 MB/s, `take_file` 831 to 1,069. The checkpoint, which it cannot affect, went from 689 to 958, so that is weak evidence. |
| `--bulk-queue-size 16MiB` instead of 2 | In one run, checkpoint 796 to 904 and restore 926 to 1,186, before the window changed. The default stays, because it [protects small calls](large-values.md). |
| A thread for the TLS of each bulk connection | Not built. One server has one connection, so it would help only with several. Beyond about 1.5 GB/s it is the next step. |

The first three were not measured apart.

## Measured

`measure_directories.py`, alternated on 32 idle EPYC cores, in MB/s. Each run began with `dd` of 8 GB, with direct I/O in blocks of 4 MiB. The files of the worker were in `/dev/shm`.

| | Before | After | Share of the limit, after |
|---|---|---|---|
| `dd`, write | 2,100; 2,200; 1,600 | 1,800; 1,900; 2,100 | |
| `dd`, read | 2,400; 2,700; 2,300 | 2,200; 2,800; 2,700 | |
| One server, 8 GB: checkpoint | 919; 988; 1,016 | 1,069; 1,017; 952 | 45 to 59%: **missed** |
| Its restore | 671; 714; 839 | 1,200; 1,177; 1,192 | 42 to 55%: **missed** |
| Snapshot until durable | 394; 634; 686 | 430; 425; 620 | |
| `put_file` | 560; 593; 433 | 629; 532; 639 | |
| `take_file` | 559; 585; 586 | 1,040; 1,024; 1,094 | |
| Three servers on that disk, 1.5 GB: checkpoint | 675; 746; 662 | 738; 656; 586 | 84% and more, as before |
| Its restore | 805; 1,007; 1,026 | 1,558; 1,461; 1,456 | 52 to 71%: **missed** |
| Snapshot until durable | 370; 514; 444 | 397; 389; 403 | |
| `put_file` | 252; 387; 318 | 236; 240; 313 | |
| `take_file` | 624; 689; 678 | 1,164; 1,256; 1,183 | |
| Peak memory of the worker, MB | 132 | 160 | |

Downloads gained 1.5 to 1.9 times. Uploads gained nothing measurable, and the medians of three of their rows are lower, within overlapping ranges. Those steps follow many gigabytes of writes,
after which such a disk may slow down by varying amounts; I did not show that this is the cause.

## Wrong guesses

- I expected the upload to follow the thread of the session, as the earlier entry says. A sixth less work there changed nothing, so on an idle machine the limit is probably in the server:
  its one connection thread, or its bulk queue. That has no profile.
- The earlier entry dismissed page faults, after a trial with another allocator. They were the largest item of the session in a download.
- A fresh virtual machine pays for the first touch of each page. That made a server in memory slower than one on a disk, until the runs touched the memory first.
