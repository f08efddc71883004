# A fetch stayed at the one replica that lagged

**Found by** the fixed seed 124 of the simulator, after a change of the choice of replicas had shifted its schedule.

**How it showed.** A take of a large value never returned, although two replicas had the value and were reachable. The link from the leader to the third was broken for good.

**Cause.** The first attempt of a fetch avoids a server that has failed until it answers as a leader, and the client had once lost its connections to the two good ones.
Each repetition after a miss is a new request, and so again a first attempt. All went to the lagging replica.

**Fix.** After five misses, when a fetch becomes mandatory, it goes to all replicas in turn, except those that are suspected now.

**Test.** `missed_fetch_also_goes_to_the_replicas_that_have_failed_earlier`, and that seed.

**Cost.** Such a fetch can wait for a dead follower once in 10 s.
