# Admission that cannot deadlock

[Budgets, reservations and a queue](reservations.md) have replaced the admission of puts and reads that this page describes.

All figures are single runs of three servers on one machine of 32 cores with a load of 40 to 170, so the times are upper bounds.

## The problem

Every put had the same allowance on a full shard, so producers used up the room of the workers that take and put. A checkpoint of several chunks
was refused at the level that the producers reached. Reads passed no admission, and their determinants aborted the servers.

## Puts

| Option | Why it is not enough alone |
|---|---|
| A credit for the bytes that a process took | Two consecutive stages that put more than they take stop at the same level. |
| A watermark for each depth in the pipeline | It needs the depth stored in each tuple. Not built. |
| Admit a put that a blocked call awaits | It passes one tuple for each retry, and a polling consumer awaits nothing. |
| A small guaranteed queue for each tag | A worker that puts the tag that it takes is stopped by its own input. |

These were argued, not measured. The first and the last two are built. A blocked process pins what it took, so any fixed band can fill with pinned
tuples. The overdue put is for that: after 3 s a checkpoint is due as soon as the call returns.

The cleaner allowed garbage of 1/8 of the live bytes, about the whole band for draining. Without the allowance, puts of 1 MiB then stopped at 165 MiB of a
256 MiB quota, with 189 MiB in the log. With 1/20 from `Full` on, 170 MiB fit again. The price, not measured, is up to 20 bytes copied for each one freed.

A wrong guess: a pipeline of 30 kB tuples took 143 s, and I took it to be crawling on overdue puts. I let covered puts continue up to `Exhausted`, and it took 167 s.
`status` showed 250 to 400 operations/s at any pressure, so the unoptimized build and the load were the limit. The wider band stayed.

| Quota | Tuples | Consumer's checkpoint | Filled and drained in |
|---|---|---|---|
| 1 GiB, 8 producers | 1 MiB | 4 MiB | 30 s |
| the same | 1 MiB | 64 MiB | 29 s |
| the same | 30 kB | 16 MiB | 235 s |
| 512 MiB, 4 producers, 4 workers (unoptimized build) | 1 MiB | 8 bytes | 42 s |

## Repeating refused chunks

With 300 producers of 1 MiB tuples on a loaded machine, puts passed their deadline of 120 s although a consumer ran. The first guess was unfair
retries. But `status` showed 0 operations/s and a consumer that had taken 12 tuples, 50 s into the test. Each producer sent its whole chunk again
125 to 250 ms after a refusal, an offered load of 1.6 GB/s, and the consumer's fetches and checkpoints competed with that.

The first fix backed off such a chunk for up to 4 s, by its length. The small demand query still repeats within 250 ms, and its answer ends the backoff.
The table has one run of `hundreds_of_producers_wait_at_the_disk_quota` in each cell, all at once, on cores that other programs also used.

| Cores | Backoff up to 250 ms | Up to 4 s |
|---|---|---|
| 1 | failed | failed, while draining 2.5 MiB/s |
| 2 | failed | passed in 137 s |
| 3 | failed | passed in 145 s |
| 6 | failed | passed in 158 s |

That also delayed a lone producer after the pressure had ended, and a scenario requires it to continue within 1 s. So the limit is 200 times the
latency of the refusal, between 250 ms and 4 s. At a lower load, that passed in 74 s on 2 cores, beside 116 s with the limit of 250 ms. It was not run on 1 core.

A probe without the payload, and a queue on the leader, [were built later](bugs/producers-pass-deadline-at-quota.md).

## Reads

A `read_all` has a part on each shard, and frees nothing until all are done. The first design had one permit per shard for the lowest process id, and
65,536 rows in flight. With 60 readers of 40,000 tuples and a limit of 24 MiB, several readers waited past 120 s. That budget in flight was larger than the limit,
and I take it that partial reads kept the memory full. A budget from the free memory, and a band in which the four lowest ids pass, took 72 s. They were not measured apart.
150 readers of 250,000 tuples with a limit of 512 MiB took 40 s, and a server peaked at 556 MB. Storing runs of tuple ids would remove most of this memory, but changes the format.

## A user quota

`statvfs` does not show it, and `quotactl` differs between file systems, so the limit is learned from `EDQUOT`. By then nothing can be written, hence the ballast.
It stores no limit: after a restart, growing the ballast finds the limit again. Under a modelled quota of 128 MiB, puts waited at 84 MB of chunks and 71 MB of small tuples.

## Shapes of template

With LRU eviction, a cycle of 65 shapes over 64 indexes misses every time. A higher limit only moves that step, and none leaves the cost of a put unbounded.
With 256 indexes and random eviction, 65 shapes never miss, and 257 miss in under 2% of the calls. Which indexes exist is in the snapshot, so the limits are logged.
