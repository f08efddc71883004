# The critical path of one recovery

This continues [recovery-burst.md](recovery-burst.md). The last of 320 workers ends a rack's recovery, so each serial round trip and each wait for the slowest shard counts.

## Before

On 60 separate servers, `rack-failure --processes 6400 --rate 300000 --tuple-bytes heavy-tailed` carried 185,000 calls/s, and lost the control leader. The last column is from one machine with 12 servers, 144 workers at 400 calls/s,
and a round trip of 30 ms, which a TUN device added to the loopback because the kernel has no `netem`. Each is one run of 0.11.0. The round trips are counted from the code.

| Phase | 50%, 90%, last of the machines, s | Waits for | Round trips | Least possible | At 30 ms, s |
|---|---|---|---|---|---|
| Detection | 10.75, 10.75, 10.90 | the election, the lease, up to 0.5 s for the relay of the last renewal, and a tick of 0.1 s | 1 | 1 | 10.37 |
| Process start | 10.83, 10.86, 10.99 | the list of the agent, and `exec` | 0.5 | 0.5 | +0.07 |
| Claim | 10.96, 11.10, 11.49 | a seed (3), a connection (3), routes (1), the program check (2), the open (3), and a relay's own connection (3) | 9 to 15 | 4 | +0.38 |
| Fences | 11.94, 12.52, 12.65 | a ping (1), a relay (3), its connections to the leaders (3), and the slowest commit of 120 shards (3 to 4) | 7 to 11 | 3 | +0.30 |
| Frontier report | in the next row | a commit through a relay | 3 | 2 | +0.10 |
| Replay | 12.74, 13.19, 13.97 | 1.66 GB from saturated servers; a ping, a connection and a commit for the frontier call | 0 to 12 | 1 | +0.18 |
| First new call | 12.88, 13.32, **14.12** | a ping, a connection and a commit | 2 to 12 | 2 | +0.06 |

**The limit is 10.1 s.** The workers ran for 1% of those phases, and the rate of the survivors fell from 180,000 to 80,000 calls/s during them. So the volume of the burst mattered more than its round trips:

- The checkpoints were 15 to 18 s old. A process that mostly waits skipped its periods, since it expects to download its log at 100 MB/s. Under overload every process mostly waits, and a rack got about 4 MB/s for each.
- The answer to a fence started at the durable checkpoint, up to 30 s earlier, with up to 256 KiB of payloads from each shard, over two hops. The client dropped all before its peer checkpoint.

## Changes

| Change | Invariant | Evidence |
|---|---|---|
| A server relays each renewal with its age. | A worker is still silent for the whole lease. An age counts for at most 0.5 s, since a paused server has unread renewals. Whether a worker *is heard* still goes by the arrival. | The last detection took 10.03, 10.32, 10.20 and 10.10 s, against 10.29, 10.20, 10.42 and 10.11 s, with 24 lost workers. That is within the noise; see below. |
| No period is skipped after 512 KiB of log, and four times the checkpoint. | The period itself is unchanged, so the cost is that of a job without overload. | A scripted test. 1 KiB calls at 15 a second reach the bound after 45 s, so the saturated run on one machine is unaffected. |
| The answer to a fence starts at the restored checkpoint. | The logged fence is the same. | A scenario counts the determinants. |
| Chunk rows are read, and their fences follow in the background. | R46, which was wrong. **[Withdrawn](bugs/background-chunk-fence-diverges.md).** | Scenarios. No gain on idle servers, where a commit is as fast as a read. |
| Connections open during the ping and the frontier report, relays connect to their group at the start of a job, and a worker does not wait for a seed. | An open connection is still verified before its first write. | At 30 ms, the median from the open to the first new call took 0.10, 0.10 and 0.17 s, against 0.19, 0.21 and 0.18 s. The claim, the fences and the last worker showed no gain. Seeds were not measured. |
| A fetch prefers the replicas on servers that lead some shard. | It chooses only the first attempt, and only if three in four servers lead. | With standbys, 40 KiB tuples and 10 ms, the last replay ended after 1.65, 1.75 and 1.69 s instead of 2.35, 2.12 and 2.21 s, and the last first call after 2.43, 2.22 and 2.23 s instead of 2.52, 2.45 and 2.37 s. |

The local runs shared their cores with compilers, and all but the last row compare the first five changes together. In an earlier series, a run with the connections took 1.9 s after its detection,
and two without them, beside a simulator, did not recover before the load ended.

## After

The first five changes, on 80 other servers that carried 254,000 and 230,000 calls/s. So this is no alternated comparison. Both runs lost the control leader.

| Phase | First run: 50%, 90%, last, s | Second run |
|---|---|---|
| Detection | 10.65, 10.65, 10.79 | 10.64, 10.84, 10.84 |
| Claim | 10.86, 10.89, 11.11 | 10.81, 11.03, 11.88 |
| Fences | 11.01, 11.20, 11.36 | 11.05, 11.27, 12.18 |
| Replay | 11.24, 11.40, 11.82 | 11.16, 11.53, 12.84 |
| First new call | 11.29, 11.44, **11.89** | 11.25, 11.56, **13.05** |
| Oldest checkpoint; replayed bytes | 3.7 s; 318 MB | 5.3 s; 262 MB |

The last five of the second run were on one machine, of whose processor time the host took 43%.

### The chunk shards

| Option | Judgement |
|---|---|
| Do not wait for them at all | Every interrupted large put would be unknown. A changed program would then not diverge there, and would leak its chunks. |
| Wait only before the first new call | That call is the end of the recovery. |
| The leader answers a fence before its commit | A change of the leader loses the fence unnoticed. |
| Read the row, fence later, and let a put wait for its own shards (chosen, and then withdrawn) | A read needs only heartbeats, which never wait behind data. It adds one small request for each chunk shard. |

**Why it was withdrawn.** An earlier incarnation that still ran could store chunks between the read and the fence. I judged that harmless, since the same put reuses or frees them.
But the successor need not repeat a put that no one has confirmed, and the next recovery then reported [a false `Divergence`](bugs/background-chunk-fence-diverges.md). A recovery awaits those fences again.

A wrong guess: that this would remove the slowest chunk shard from the last recovery. Workers pile up at a slow shard, so some of the lost ones were in a put to it, and must repeat that.

### The link report of an agent

An agent adds a link report to every fifth heartbeat, and its home forwards that up to 0.5 s later. The control leader counted it as a message from the time of its arrival, as it had counted the renewals.
That probably explains the local detections of 10.2 and 10.3 s. The home now adds a renewal of the agent, which has an age, and the report then renews nothing. That needs no new message.

The age is measured on one clock, from the arrival of the report at the home until the heartbeat is built, so it never exceeds the true one. The agent is therefore still silent for the whole lease.
The report of an older server has no renewal, and counts from its arrival as before. The gain is up to 0.5 s if the control leader survives. It is shown with the service alone. [At the full rate](full-rate.md#the-release-with-all-fences), the detection then ended by 10.1 s.

## What was not done

| Idea | Gain | Why not |
|---|---|---|
| Count the election toward the lease | 0.7 s, if the rack has the control leader | The renewals in the heartbeats to the dead leader are lost or late, so the silence of a worker during the election is unknown. |
| Place replacements on machines without a run queue | about 1 s in the second run | The signal is transient, and the placement lasts for the rest of the job. |
| Send the first request behind the hello | 1 of 4 round trips, on 3 or 4 connections | The version of the peer is unknown until its reply. |
| Answer a frontier put from its rows, as a standby does | 2 round trips | The last workers are those whose put is incomplete. |
| Hold a promotion until the last renewal is 1.8 s old | up to 0.15 s of backoff | The refusal is specified by tests of safety. |
| Connect during the lease | 4 round trips | A cold standby runs no code of the program. |
