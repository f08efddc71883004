# The checkpoint of a replay was never flushed

**Found by** a model that followed up leads, and did not write the code.

**Symptom.** A consumer without an agent took 60% of a quota, checkpointed, and was killed before the commit. Its successor repeated that and blocked
in a take for the next batch, which could not be put: 150 MiB stayed pinned.

**Cause.** A checkpoint during a replay was only kept in memory. It was stored at the frontier if a peer could have had it, and otherwise only at the
retention limit.

**Fix.** At the frontier the session adopts and flushes any checkpoint of the replay that has more calls than the restored one.

**Cost.** At most one more flush for each recovery.

**Test.** `calls_before_the_frontier_are_local_and_a_frontier_put_is_sent_again`, which had asserted that nothing is flushed.
