# A server that loses its large packets stalls its shards for 7 s

**Found by** a model that tested the lanes of replication, and did not write them. They caused it: 0.9.0 took under 2 s in most forms of this fault.

**How it showed.** One of three servers lost the packets above 1,400 bytes from its peers, or to them. Calls on its shards stalled once, for 6.3 to 11.9 s.

**Cause.** Heartbeats have their own connection, so the leader kept its term. It stepped down only after the 5 s in which TCP gives up on the connection of the entries. If it merely received no large packets,
its own entries arrived, but the responses waited behind the entries that its peers sent it as the leaders of other shards.

**Fix, for incoming packets.** While TCP retransmits on that connection, responses take the liveness lane. The leader keeps committing, without an election: the slowest step takes 0.3 to 0.4 s in three runs.

**Open, for outgoing packets.** The stall is 6.5 to 6.9 s, against 1.5 to 4.6 s in 0.9.0. Failing a connection after two or three retransmissions would shorten it, but a congested link has those too, and the leader
would repeat its windows or step down there. That was not tried.

Since an [evicted leader steps down](slow-leader-keeps-its-shards.md), the expected failure has passed in two runs. The stall was not measured again.

**Tests.** `test_leader_that_receives_no_large_packets_keeps_committing`, and the expected failure `test_leader_that_sends_no_large_packets_is_replaced_promptly`.
