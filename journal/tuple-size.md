# What the size of a tuple costs

The main job has tuples of 1 KiB to 4 MiB. I expected copies, TLS and checksums to limit it. **They do not: the cost is in packets, wakeups and syncs.**

Unless a section says otherwise, the runs are `bench mixed --tuple-bytes heavy-tailed --server-argument=--threads=4` at a fixed rate, on 10 cores and one disk that other work shared. The builds
are optimized, without link-time optimization. Counts of packets are steady to a few percent. Processor times vary by 20% between equal runs, and no latency on that disk shows a small gain.

## Where the time went

Six servers, 500 processes and 15,000 calls/s, before any change. One run each; the one with large tuples ran under `perf`.

| Threads of the servers | µs per call, 1 KiB | Heavy-tailed | Context switches per call, 1 KiB | Heavy-tailed |
|---|---|---|---|---|
| Client connections | 62 | 80 | 1.16 | 1.04 |
| Tuple engine, and its writer | 185 | 179 | 2.44 | 2.01 |
| Bulk connections | 0 | 30 | 0 | 0.20 |
| Chunk engines, and their writers | 3 | 55 | 0.05 | 0.62 |
| All | 256 | 360 | 3.75 | 4.14 |

Of all samples, the clients' included, 21% were in scheduling and locks of the kernel, 5% in `memmove`, 3% in AES-GCM and 0.4% in checksums. No caller of `memmove` had over 0.8% in a later run.

The limits below follow from the distribution. 5.9% of the tuples are chunks, with 75% of the bytes. A step is a put, a read and a take, so a call moves 16 KiB to or from its client, 11 KiB between servers, and 16 KiB to disks.

| For each call | Limit | Before | Now |
|---|---|---|---|
| Packets on interactive connections and in datagrams | 2 | 2.78 to 2.82 | 2.15 to 2.27 |
| Packets on bulk connections, with an MTU of 64 KiB | 0.3 with acknowledgements | 1.0 to 1.3 | the same |
| Packets with chunks between servers | 0.2 | 0.3, and 0.3 of small messages | the same, less the releases |
| Written by the logs, KB | 16.4 | 16 to 18, and the cleaner added a quarter on separate machines | the cleaner adds about 5% |
| Processor time for the bytes of all machines, µs | about 25: AES-GCM at the 6 GB/s that the profile implies, and the two copies of the kernel | about 55, with `memmove` and `memset` | the same |

On 60 separate servers of 4 cores at 200,000 calls/s, the server of the hottest key moved twice the bytes of the mean, and its tunnel took only 14% more time. The bulk and chunk threads had a third of the time of a server.

## Jumbo datagrams

81% of the tuples exceeded a datagram of 1,452 bytes. A process calls each server so rarely that TCP acknowledges each reply separately. With 8,952 bytes, only 11% are inline and too large.

| Option | Judgement |
|---|---|
| Raise the size of the one probe | An old server truncates it, so a new client would get no datagrams at all. Every path would also pay 18 KB, whatever its tuples. |
| A new packet type | It needs a wire version, and says no more than the length of a probe. |
| **A second probe, once a call or a reply needs it** | Chosen. The server limits its replies by the last probe, and each loss is followed by a standard one. |
| Datagrams of 33 KiB | Not built. They would save another 0.2 packets, only where the MTU is that large, and need four times the socket buffers. |

| Three alternated runs | Before | After |
|---|---|---|
| 4 servers, 1,000 processes, 12,000 calls/s: packets of the calls | 2.82, 2.79, 2.79 | 2.27, 2.15, 2.15 |
| All packets | 4.69, 4.78, 4.91 | 4.44, 4.12, 4.07 |
| µs of the servers | 282, 280, 283 | 263, 282, 272 |
| `put-take` of 8 KiB, 2,000 processes, 30,000 calls/s: all packets | 3.28, 3.34, 3.33 | 2.33, 2.33, 2.26 |
| µs of the servers; of the clients | 81, 100, 105; 60, 63, 68 | 96, 88, 99; 56, 53, 64 |
| The same with 1 KiB and 100,000 calls/s | 31, 31, 37; 35, 35, 38 | 32, 30, 36; 35, 33, 39 |

No socket dropped a datagram. With an MTU of 1,500 nothing changes. With jumbo frames a server opens four times as many UDP sockets: one for 512 paths, or for 26 if `rmem_max` is 208 KiB.
Release 0.9.0 ran as the server and as the client of the new code, with standard datagrams.

## The cleaner

On 60 servers with disks that were 88% empty, the cleaner read up to 60 MB/s and rewrote tuples that the next checkpoints freed. Processes save theirs at different times, so the files of the last period
have about as much garbage as live bytes, and the cleaner allowed three quarters. `busy_log_waits_for_the_checkpoints_that_release_its_payloads` models that, with periods of 30 to 60 s and 5.7 MB live:

| Further garbage that a log may keep | Rewritten | Peak, MB |
|---|---|---|
| The writes of 4 s (before) | 19.6% | 13.3 |
| Of 64 s, up to the live bytes | 5.7% | 17.2 |
| Of 64 s, up to twice those | 1.8% | 21.0 |
| Of 64 s | 0.7% | 27.9 |
| **Of 30 s, up to twice the live bytes** | 2.1% | under 26, which the test asserts |

With 60 s, an idle log took too long to shrink, and a test rightly failed. The allowance keeps its limits of 2 GiB and 1/16 of the capacity, and still vanishes as the disk fills.
On separate machines, a server then read about 200 MB in the 28 s around the first checkpoints, against 660 MB. Those are two different clusters, with one run each.

The hottest server still read 20 to 27 MB/s just after those checkpoints, when few bytes are live. In a model of that, the limit of twice the live bytes caused a pass at the first wave in two of four cases, also with
[the pause](checkpoint-waves.md). Without that limit there was none, and the peak of the disk was 1.0 to 1.4 times as high. **That change is not in the code**, because it shifts seed 4000000013 of the simulator into an unrelated failure:
the only agent is draining again 3 s after the operator has activated it, and the job never ends. The likely cause is a [late copy](bugs/late-drain-undoes-activation.md) of the `ChangeAgent` that drained it, which nothing recognizes as a repetition.

## Releases

Each tuple shard sends its releases twice a second. With 170 chunk shards nearly every request names one chunk, and had its own entry, messages and three syncs. A leader that has proposed a chunk within 250 ms now keeps releases for the next.

| Three alternated runs, for each call | Before | After |
|---|---|---|
| 20 servers, tuples of 40 KB, 25 puts/s for each shard: context switches of the chunk writers | 5.9, 6.1, 5.9 | 4.5, 4.4, 4.6 |
| Packets | 20.4, 21.2, 21.2 | 19.2, 19.2, 19.4 |
| 5 servers, 3 puts/s for each shard: context switches of the chunk writers | 0.30, 0.32, 0.33 | **0.35, 0.38, 0.35** |

In the last row, the releases of a round had shared frames, and now end their delays at different times. The main job has about 30 puts/s for each shard.
The harness of the scenarios lets no time pass during a delivery, so it now ends that delay itself.

## Tried or rejected

| Idea | Result |
|---|---|
| `MSG_MORE` between the writes of a long message | Built and removed. Segments for each MB: 48, 47 against 42, 47 in uploads; 25, 28 against 27, 24 in downloads; 25 between servers either way. |
| A chunk threshold of 60 or 128 KiB | Locally 4% fewer packets, and no visible time. On 80 servers, 128 KiB took the calls of the hottest server from 50 to 136 ms, and the job from 254,000 to 230,000 calls/s (one run each). It stays at 32 KiB. |
| Small chunks on the interactive connection, to spare handshakes | Not built. Bulk connections would then be idle for long enough to be closed, so by my estimate a long job would have three times the handshakes. They are frequent only in its first minute. |
| No broadcast of the commit index in chunk shards | Not built. It would save about 2% of a server, and make the first reads of a new value miss on the followers. |
| Lower priority for the bulk and chunk threads | Not built. Beside workers that use all cores, chunk shards could lose their leaders. |
| A TLS record layer without the copies of rustls | Not built. Those copies are about 3% of the samples. |

A wrong reading: clients sometimes received twice the expected chunk bytes, which looked like repeated fetches. The benchmark counted the same bytes. Paced workers probably read the same oldest tuple of a hot key together.

## What stands in the way

On 80 servers, the one shard with the hottest key has 11% of the calls, and added 5.3 ms to the mean call. All chunks together added 2.0 ms, and the job needs a mean of 21 ms. The engine of that shard ran for 44% of the time and waited for a core for 32%.
In a local profile of such a leader, its bytes were about 40% of its work, most of that in sending each entry to two followers. Its server also leads as many chunk shards as any other.
