# The run at the target size

800 worker machines of one core with 8 processes each, and 40 servers of 5 cores with one tuple shard each, in 20 racks. The rack that fails has 2 servers and
320 workers, which get SIGSTOP. All three runs used the same machines, one after the other, each with empty disks. A rehearsal at a tenth of the size passed first:
2 MB checkpoints, a simultaneous checkpoint 0.5 s before the fault, 12.1 s, and 972,000 calls without a violation.

```sh
tuplelog bench rack-failure --cluster client.toml --processes 6400 --rate 310000 --checkpoint-bytes 1MB \
    --compute-milliseconds 5 --warmup-seconds 10 --seconds 28 --fault-second 10 --rack r0 --history-dir DIR
tuplelog check DIR --clock-uncertainty 250ms
```

| | 7501a6a | de86805 | de86805, `--standby --storm-lead-seconds 0.3`, no computation |
|---|---|---|---|
| Carried, of 310,000 operations/s offered | 70,000 | 198,000 | 152,000 |
| Best second; worst | 199,000; under 1,000 | 261,000; 17,000, the first | 264,000; 38,000 |
| The last lost worker caught up after | 13.4 s | 14.5 s | 7.5 s |
| Longest call of a survivor | 18.3 s | 3.5 s | 25.2 s |
| Survivors restarted | 0 | 0 | 0 |
| Recorded calls; violations | not checked | 5.9 million; 0 | 6.4 million; 0 |

**The recovery holds, and the rate does not.** No tuple was lost or repeated. But the same number of servers carried 315,000/s for 160 worker machines
([forwarding.md](forwarding.md#through-a-rack-loss)), so these runs were overloaded throughout.

What we saw, none of it explained:

- **Healthy servers were evicted:** 5 in the first 25 s of the middle run, and 2 in that of the last. Overload should blame nothing. 7501a6a evicted at least as many.
- **In the last run, shards lost their leaders before the fault.** `status` got no answer from 34 shards, and counted 3 servers as down. Later one tuple shard gave it no
  answer for 16 s or more.
- **When all workers finished at once** in the middle run, `status` got no answer from the control shard for at least 33 s, and from up to 180 others. It ran on the machine
  that also took the 6,400 reports, but the repair of the lost servers began a minute late, so the control shard was affected too. [A later run](home-servers.md#results) reproduced that with a packet limit.
- In the last run, the oldest checkpoint that a lost worker restored was 30 s old, although all had been told to save one 0.3 s before the fault. A worker that is blocked in a call cannot.

One server that we sampled had no listen overflow, no TCP memory pressure and no dropped datagram, and retransmitted 0.6% of its segments. So we suspect the virtual network,
whose tunnels have 840 peers instead of 220, and which delays the first packet to a peer after an idle time by up to seconds. These runs also differ from the faster ones in
their checkpoints (1 MB against 64 KiB) and in recording a history. Nothing here separates those causes.

Not run: more servers, which the rate evidently needs here; checkpoints of 15 MB, the largest that these disks hold; a simultaneous checkpoint without standbys; and any repetition.
Starting 842 machines takes 8 minutes, which is as long as the three runs together.
