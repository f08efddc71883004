# A drain left a rack for lack of memory

**Found by** a model that tested [the memory bound of repairs](memory-full-shard-moves-without-end.md), and did not write it.

**How it showed.** Six servers in three racks used 41% of their memory limit, and one was drained. A shard got two replicas in another rack, whose loss stopped it.

**Cause.** The bound excluded the other server of the rack, and a drain that an operator had asked for accepted any rack.

**Fix.** If a server that would keep the spread over racks lacks memory, the drain accepts no worse rack.

**Cost.** That drain waits until tuples are taken, a server is added, or the rest of the rack is drained too.

**What remains.** From reading the code, such a drain still leaves a rack that lacks disk space. A missing copy goes to any rack.

**Test.** `drain_keeps_the_rack_of_a_server_whose_rack_peer_lacks_memory` and `drain_of_a_whole_rack_does_not_wait_for_memory_in_that_rack`.
