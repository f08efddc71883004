# The first run with 1 TB live, and what is still open

`figures-separate-machines.md` has the figures. The build was that of "Keep 4 MiB in flight for a peer transfer that is due", so it lacked the last three changes to the blame.

## What held

62.7 million tuples survived a rack loss, its repair and a crash of all servers. No disk left the pressure `normal`. The rack held about 157 GB, and 158 GB were copied
between the fault and full replication. About 6 GB moved for balance before it. We had feared that 8 tags of 64 shards each would load 400 shards unevenly; the disks
held 13.4 to 19.1 GB.

## What did not

| Observation | What is known |
|---|---|
| 100 survivors restarted, which is five machines | One sample of `status`, every 8 s, named a blamed agent, during the final takes at about 100 MB/s for each machine. Another listed unreachable links just after the restart of the servers. The logs were not kept. |
| Up to 5 servers evicted as slow, also at 10,000 operations/s | One of them was named in most samples, so it may really have been slow. |
| `status` lacked answers from up to 8 shards, and failed four times | It happened under the full read load, during the repair and at the restart. Not examined. |

## Other runs at the end of this work

| Run | Result |
|---|---|
| `bench depth` at 50 million, after the cleaner began to wait for removals | 514 MB/s, 392 in the worst 20 s, longest call 1.3 s. Before: 468 and 490; 229 and 313; 5.5 and 2.9 s. One run, so the required 240 MB/s is likely and not established. |
| `rack-failure --processes 6400 --servers 20 --rate 75000`, after starved agents stopped counting as evidence | No survivor restarted, against 34 before. But the recovery took 34.0 s where 0.1.0 took 14.4 s, on a host that made the CPUs wait for 278 s. Not alternated. The probes of 800 agents are the first suspect. |
| Three runs of the fault harness that were meant to last an hour | They were ended after about 48 minutes, before their checks. They show nothing. |

## Three tests that failed under load

| Test | Cause |
|---|---|
| `first_small_checkpoints_wait_at_the_disk_quota_while_polls_continue` | The test. Its producers had a deadline of 120 s, and must stay blocked while it fills the last room and polls. That took 43 s on two cores, and 58 s beside 14 busy loops. In both failures it had gone on to the drain, so nothing hung. Only the drain now limits their time. |
| `deadline_holds_for_an_open_and_for_every_call_while_one_server_is_silent` | The client. Each pause of over 1 s began the deadline again, so a starved process never got its error. The warnings, all at 5 or 6 s, show that. Pauses are now subtracted. |
| `moved_server_repairs_the_rendezvous_entry_that_its_old_copy_removed` | Not reproduced. The test had two races: it could take a temporary file for an entry, and it started the old copy before the original was known to the peers, which may then rightly prefer the copy. Both are closed. |
