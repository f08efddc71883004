# Slow disks

**Problem.** A disk that took 50 ms for each operation cost a coupled job 70% of its rate, and `status` said `healthy`. A Raft leader gave
up its shard only if its own entries were 100 ms late for 3 s. A slow follower still throttled every chunk shard through the lag limit, and served
a third of the reads. A hung disk had a second mechanism, the write stall in the heartbeat. At 1.1 s for each operation, simulator seed
2500001206 stood still for 3 to 7 s: the slow server freed its files late, became full, and was bypassed 5 s later.

**Decision.** One measurement, the latency of the disk in the heartbeat, and one reaction, the eviction that slow links already had. The
lateness that each leader tracked is deleted. The leader's own rule for an entry that it has not synced a second after its commit stays,
because it needs no control leader and is faster.

| Question | Options | Choice |
|---|---|---|
| What is timed? | A probe file that is written and synced; every disk job; the frames of the logs | The frames. They cost nothing, and an idle server writes nothing. Background jobs and large reads wait in the bulk queue, so their time is no measure of the device. |
| And reads? | The real ones; a probe | A probe of 4 KiB a second in each log. An evicted server has no real reads, so it would return, be slow and leave again. |
| Which statistic? | The minimum, as in CoDel; the mean of all | The mean of each log, and then the fastest log. The minimum misses a disk with half of its syncs slow. The mean of all follows the chunk logs, which the scheduler delays on purpose. |
| Against what? | The median of the servers; the other replicas of its shards | Both. By the median alone, the three replicas of one hot shard are slow among 17 idle servers. By the replicas alone, two of three servers can be slow. |
| How is a change of load told from a fault? | A confirmation time at the control leader | The server sends the lowest and the highest of its last four samples. Its lowest must be five times the highest of the others. The highest rises first and falls last, so the ages of the heartbeats do not matter, and the leader keeps only a penalty. |
| How do reads avoid it? | The routes list the slow servers; a refusal that the router remembers; a miss | A miss, which clients already retry. Only they know whether another replica works, so their sixth attempt is mandatory. The second goes to the leader. It costs a round trip for a third of the uncached reads of that server's shards. |

These were chosen by argument; only the last column was built. A slow server that fills up is bypassed without the 5 s that its cleaner
would get. Treating every slow server as bypassed was rejected: two of them in one shard would both drop entries, and stop it.

**Measurements.** Five servers and eight coupled Python workers, of which one put in seven has 1 MB; a preloaded library delays every sync and read of one
server. Both versions ran at the same time on 4 cores of a busy machine, three times, so compare each run with its own rate.

| 50 ms; steps/s | Without the fault | First 5 s | Next 15 s, in three windows | `status` |
|---|---|---|---|---|
| 0.7.0 | 5.8; 3.8; 3.0 | 2.6; 3.0; 2.0 | 2.0 to 2.4 in all runs | `healthy` |
| Now | 5.5; 3.8; 3.5 | 5.2; 3.8; 2.6 | 5.8 to 8.8; 5.4 to 6.2; 3.2 to 5.8 | names the disk |

In an earlier, quieter run 0.7.0 fell from 11.5 to 3.3 steps/s, and a debug build of the new code from 8.5 to 6.8 and then returned to 9.2. At 1 s both versions stall once for
0.9 to 1.5 s. The new one regained its rate in three of three runs, and the old one in two. Seed 2500001206 passed all 8 variations that were run with this change alone, and 4 of 4 with the
checkpoint shards and the new admission; the former record was 3 failures in 8.

**A wrong first version.** Any stall of 5 s counted as slow. The existing test of a shared file system that returns unevenly failed, because
the last servers to return were evicted. A stall that began while most servers had one now evicts nobody.

**Not covered.** The probe reads the newest segment, so a disk with a few slow old sectors is not found. The time of a write includes the
wakeup of its engine, so a server that lacks processor time for seconds can be named for its disk; it should not lead either. A slow
server keeps its replicas however far they lag.
