# The successor of a frozen server did not get every lane

**Found by** one failure of `successor_of_one_frozen_server_forms_a_majority_with_a_peer` in a full run. It failed in 2 of under 240 repetitions.

**How it showed.** A server took over the directory of a paused one, a third was killed, and the shards of one log had no leader for 120 s.

**Cause.** A peer keeps its connection to the paused process, whose kernel acknowledges everything, until the successor dials that lane. There were two gaps:

- A dial within `connect_timeout` of the peer's own counted as a race, and stayed a duplicate for good. Release 0.9.0 has that too, by reading.
- Since entries of chunk shards have a lane of their own, a follower never dials it. I found this one while reading for the first. No release had it.

**Fix.** A process dials both lanes of a data log with its first message to a store. A duplicate that its dialer has not closed within `connect_timeout` replaces the other connection.
Closing all lanes when one is replaced would be simpler, but two servers could then close each other's connections in turn.

**What remains.** The lane for the catch-up data of control and tuple logs is still dialed only by a sender.

**Test.** `successor_of_a_frozen_follower_receives_chunks` failed in 9 of 12 runs before, and in 0 of 24 after. The first test then passed 150 of 150 runs.
