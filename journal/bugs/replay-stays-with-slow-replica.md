# A replay keeps downloading from a replica with a slow uplink

**Found by** a model that checked the record of clients against the promises, and did not write the code. It is a regression of 0.10.0.

**How it showed.** One of three servers had an uplink of 4 Mbit/s. A worker that had taken 120 MB was killed, and had not resumed after 90 s. With 0.9.0 it took 0.8 s.

**Cause.** Since [arriving bytes restart timeouts](../slow-is-not-dead.md), nothing moved a fetch from a server that kept sending. That rule is right only if the link of the client is the slow one.

**Fix.** The router measures the rate at which each server delivers payloads. An idle server that has delivered since a fetch was sent shows what the link of the client allows. If that is
over four times the rate of the server of the fetch, even with one more chunk counted for it, all its fetches move. It gets no new ones until 10 s after its last byte.

**Rejected by reasoning.** A fixed timeout repeats every fetch behind a full link. A rate from before the fetch repeats them when a burst begins. A rate of a server that still has fetches may be that of the first second of a burst.

**A first version** moved fetches after 0.75 s. With 96 readers behind a link of 1 Gbit/s it made 3,228 moves for 10,000 fetches: lost packets stall single connections, and a server whose
refused fetches back off looks idle. Now a fetch must be 2 s old, and none may be backing off. That run then made 591 moves.

**Cost.** The worker resumes after 2.4 s, which is 1.6 s later than with 0.9.0. The slow server still sends the replies that it has queued.

**What remains.** A download that has gone only to the slow server has no comparison, so one chunk can take as long as that link needs for it.

**Tests.** `test_replay_leaves_a_replica_with_a_slow_uplink`, `download_leaves_the_replicas_that_are_far_slower_than_another` and `download_repeats_no_fetch_while_the_rates_of_the_replicas_are_similar`.
`test_download_of_one_chunk_leaves_a_server_with_a_slow_uplink` is expected to fail.
