# Persistent faults in the harness, and what the long runs found

The harness healed every fault within 15 s, and excused most partial ones as outages. So it could not see a job that stands
still for as long as a link is broken. A persistent round now lasts 65 to 75 s and excuses nothing. These rounds have a random
generator of their own, so a seed keeps its ordinary rounds.

The checker timed each call within one incarnation. A worker that stalled for minutes and was then replaced had no slow call.
It now times the logical call, from its first invocation to its first return. Before the job had a `progress_timeout`, a hung
worker failed this check with 74 s, as it should.

Longest call in the first run of each fault (5 servers, a quiet 4-core machine):

| Fault | Seconds |
|---|---|
| workers cut off, but not their agent | 9.8 |
| no client reaches one server; one machine does not | 7.9; 7.2 |
| slow consumer | 4.7 |
| large packets dropped | 4.0 |
| full disk; 3% loss; stopped for 450 ms of 500 | 0.9; 0.5; 0.5 |
| the command fails on one machine | 0.1 |

## A healthy worker was moved for old kills

Four of twelve runs of 300 s, and one simulator seed in 1,300, replaced a worker 0.1 s after it had opened. The process was
blocked in one take throughout, so five unrelated kills counted as failures at one call. The position of a failure is known only
when the next worker reports its frontier, and the leader moved the process at that moment. The first reading was a gap in the
check, and an excuse for this case was written. It was dropped: the worker was healthy. Kills now move a process only at its next exit.

## A superseded server lowered a vote floor

Seed 2004941 at 6701a58, one of 36,000, lost an acknowledged `open`. It needs a restored disk and a superseded server together.

1. The superseded process received a check response with a mark of its successor, and took its own disk for old.
2. It retired its replicas in memory, and answered checks with their commit index as the bound. That needs no disk job, so no
   fence was checked.
3. A rebooted peer took that bound, beside the equally low one of the restored disk, and elected itself.

A retirement is now reported only once it is synced, which a superseded process cannot do. The same process could also answer
with an outdated log position, and responses were merged by their minimum. So a response of a boot that has synced the
requester's mark now replaces those of other boots, and is not replaced by them. The seed passes with only this change applied to
that commit.

That rule had a stall of its own (one seed in 50,000): a peer synced the mark while it was still applying its log, and restarted.
Its later responses were ignored, so its membership stayed unknown. The membership is now taken from any boot.

## Slow, not stalled

Three seeds of 50,000 were in round 36 of 38 at the liveness timeout. I suspected lost replies, since the gaps of 2 to 6 s looked like
retransmission timeouts. A trace showed calls waiting for an index: the tiny limits build 4 tuples per commit and drop an index
after 16 commands, and these scenarios have 150 ms commits. The scenario with both the slowest network and the slowest disk was
changed to 16 per commit; production builds 32,768. That eased a failing test, so it is reverted, and such seeds will fail again until an
index build needs fewer commits. The campaigns from seed 3000000 on ran with the eased scenario.

## Faults of the checks

| Symptom | Cause | Change |
|---|---|---|
| A put stalled for 60 s on a link with 3% loss. | The simulator dropped one chunk message three times, 30 s apart. TCP cannot lose a message on an open connection. | The lasting fault delays such a message by TCP's doubling timeout, and still loses datagrams. The earlier phase still loses any message. |
| A frozen server blocked two shards. | The fault began while another server was still waiting for its peers after a reboot. The status was older than the reboot. | The fault waits for that verification. |
| A replaced worker completed a call after the promotion of its standby. | The simulator dated the promotion before the fence. | It uses the time at which a program sees it, as the harness does. |
| The harness stopped with "server-5 is not up". | A drained server may be down in a healthy cluster. | It waits for every server. |
| A storage test never ended. | With 16 fences, an open can have more than the 80 operations at which it crashed. | The range grows with each attempt. |
