# Small commits beside large values: the bulk window

**Problem.** 1 KiB operations beside 64 processes at 1 MiB had a p99 of 76 to 96 ms against a target of 15, with a fixed limit of
2 MiB of chunk I/O per server ([large-values.md](large-values.md)). Temporary timestamps showed where: a request waited 0.06 ms for
its engine and 0.1 ms for its reply, and 9 to 11 ms for its commit. A 4 KiB frame took 4 to 5 ms, of which the write was 1.2 ms.

A block trace explained the factor of four. The device serves one queue in order, and a frame passes through it for the data, for
the inode (this ext4 has no journal, so `fdatasync` writes the new modification time), for the flush that is already in flight, and
for its own flush. An operation waits for the current frame and then its own, so it pays for the bytes in flight about eight times.

All figures are from an otherwise idle 32-core VM, one run each unless a row has several.

## The device alone

A C program: three threads write and sync 4 KiB beside large direct writes.

| Large writes in flight | MB/s | Commit p50 / p99, ms |
|---|---|---|
| 6 x 1 MiB, overwriting | 3,641 | 3.9 / 6.6 |
| the same at idle I/O priority (mq-deadline) | 3,644 | 2.9 / 5.7 |
| 3 x 1 MiB | 3,374 | 1.6 / 3.4 |
| 6 x 256 KiB | 3,046 | 1.3 / 2.2 |
| 6 x 1 MiB, to new files | 2,778 | 4.3 / 8.5 |
| the same, and each 32 MiB file is removed | 1,725 | 5.1 / 23.2 |
| the same, shortened 2 MiB at a time first | 1,564 | 5.2 / 10.7 |

So halving the bytes in flight costs little, new and discarded blocks cost half of the bandwidth, and one discard is a stall. I/O
priority was not built: it gains a quarter here, needs a scheduler that NVMe disks usually lack, and can starve checkpoints.

## Options in the system

`large-values --seconds 6 --warmup-seconds 5 --retention-limit 32MiB`. MB/s is what the three servers wrote.

| First VM, fixed windows | MB/s | Small p50 / p99, ms |
|---|---|---|
| before: 2 x 1 MiB | 2,800 | 11.6 / 32 |
| removal in steps of 2 MiB, alone | 1,692 | 248 / 1,231 |
| that, and free segments are kept | 2,517, 2,379, 2,249 | 14 / 59, 14 / 54, 16 / 129 |
| and 2 x 512 KiB | 2,077 | 9.1 / 24 |
| and 1 x 1 MiB | 2,136 | 7.9 / 16.3 |
| and 1 x 512 KiB | 1,634 | 4.9 / 15.3 |

The rate fell from run to run in that order whatever the setting, so only the latencies of the last three rows are a result. The
second row was a bad guess all the same: steps that bypass the window add to the bytes in flight, and a removal took up to 128 ms.
Steps are now 4 MiB and wait in the window. The gain of the steps by themselves is shown only by the C program.

No fixed window suits every disk. One at a time idles a disk that has one server, and on a shared machine whose disk was up to four times
slower, 2 x 1 MiB gave a p50 of 4 s (the open loop never caught up) where 1 x 512 KiB gave 11 ms. So the window follows the commits:
each small commit of a tuple log moves it by 1/32 of the limit, down if it was slower than a target. It settles where the median
commit meets the target. On a slow disk the target is four times the fastest commit; that part is tested but not timed.

| Second VM, all changes except as named | MB/s | Small p50 / p99, ms | Median window |
|---|---|---|---|
| no feedback | 2,337 | 12.0 / 28.5 | 2 MiB |
| target 3.5 ms | 2,560 | 7.6 / 14.7 | 1.9 MiB |
| **target 2.5 ms** | 2,447 | 6.0 / 12.6 | 1.25 MiB |
| the same without the turnover (below) | 1,959 | 5.9 / 13.4 | 1.25 MiB |
| the same as the chosen row, with huge pages (the other rows have none) | 2,682 | 5.8 / 11.9 | 1.4 MiB |

## The turnover

Checkpoints free segments in bursts, and a log kept eight. The rest were discarded and created again a second later. An earlier
attempt kept more only within twice the live bytes, which is nothing just after a burst. With a small window a second waste showed:
the cleaner read and wrote 115 MB/s, of payloads that a checkpoint freed a moment later, and chunk writes halved while it ran.

Both now get an allowance of about 4 s of the log's writes. Together that gained 25% (table above), and the bytes written per payload
byte fell from 1.08 to 1.02. Their shares were not separated. The price is up to twice 2 GiB per busy log, within 1/8 of its capacity.
It ends under pressure, and decays within seconds when the log is idle.

## What the window costs the default `mixed`

`mixed` had been 3, 30 and 7% below `baseline`, and the limit was the suspect. `mixed --processes 640 --seconds 5`, alternating:

| | Operations/s | p99, ms | p99.9, ms |
|---|---|---|---|
| no limit (`--bulk-queue-size 1GiB`) | 71,647, 78,428 | 21, 21 | 34, 31 |
| fixed 2 MiB | 72,469, 73,613 | 22, 22 | 38, 35 |
| with feedback | 73,421, 69,373 | 20, 23 | 80, 67 |

The limit costs 3% and the feedback 2% more, both less than the spread of the first row, so the 30% was not the limit. The feedback
doubles the p99.9, presumably that of the largest tuples. We accept that for half the p99 of small operations beside large ones.
