# Where the time goes

The main job is `bench rack-failure --processes 6400 --rate 300000`: 6,400 workers under 800 agents lose one of 20 racks, with 320 workers and the control leader.

## The table

0.8.0 before any change of this page, with 1 KiB tuples, Zipf keys and no standbys, on 40 servers of 5 cores and 160 worker machines of 2 cores with five agents each.
It carried 133,000 operations/s. A machine is an agent here. Times are seconds from the submission, the fault or the end of the load.

| Phase | 50% | 90% | Last | Limit | Up to the 90% | Why the last were last |
|---|---|---|---|---|---|---|
| Job start | 7.6 | 8.0 | 10.6 | 0.3 | workers compute 1%, and wait for the control leader, which has 70,000 packets/s | the same queue |
| Steady calls, ms | 31 | 124 | 694 (slowest 1%) | 4 | servers compute 16%, send 18%, wait for the disk 2%, for their host 26%, and are idle 37% | servers that lost 50 to 70% of their time to the host |
| Detection | 10.8 | 11.3 | 11.3 | 10.0 | the lease, and the election of the control leader | two batches of expiries |
| Process start | 10.9 | 11.4 | 11.4 | 10.0 | compute 12%, run queue 7% | late detection |
| Restore | 11.3 | 11.6 | 11.8 | 10.1 | with the fences | late detection |
| Open and fences | 12.3 | 12.4 | 13.0 | 10.1 | compute 3%, run queue 1%; the rest waits for the slowest of 38 servers | late detection |
| Replay | 12.8 | 12.9 | 13.3 | 10.1 | 0.4 s is the channel of the benchmark; the replay takes 5 ms | the channel |
| First new call | 12.8 | 13.0 | **13.3** | **10.1** | compute 3%, run queue 1% | late detection, the channel |
| Job end | 6.2 | 8.7 | 10.2 | 1.1 | workers wait for the control leader | the same queue |

## Questions for separate machines

1. Do the sampling and the scripts work on real machines? 13 machines answer that.
2. Was it the number of agents that kept [800 machines](full-size.md) at 198,000 operations/s? 160 machines with five agents each have the agents of the full size,
   and too few peers for the first-packet delay of the virtual network.
3. Do clients that leave a slow server alone carry the rate on such machines, and do 80 servers suffice? The local model of the tunnels is too noisy to tell.
4. Do 800 machines carry 300,000 operations/s through a rack loss, and which phase of the recovery is furthest from its limit? One machine cannot tell, because
   its 6,400 workers wait for 18 cores.
5. What does 5 TB cost in time, memory and disk when each of 1,000 machines has a server and an agent? 40 such machines with 200 GB have the same load each.
