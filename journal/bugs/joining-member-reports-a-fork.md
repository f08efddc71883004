# A joining member made one restored server exit as forked

**Found by** the fixed seed 5000000016 of the simulator, after a faster recovery had shifted its schedule.

**How it showed.** One of five servers returned with an old disk. Its replica of an idle shard was admitted while one peer was unreachable. Twelve seconds later
a new server joined that shard, and the restored server exited with "was restored from a backup, but store ... has later writes to it". Only an operator can end that state.

**Cause.** A new replica inherits the marks that its peers have, and one of those was ahead of the old disk. It answered a check 38 ms after its creation, before
the restored server had the map that lists it. Evidence of an unlisted store means that the whole group was restored. The same answer after that map retires one replica.

**Fix.** An admitted replica that has a placement ignores such an answer while the log of its sender is empty and its history is the same. It asks again every 100 ms, so a
member is then listed, and a store of an abandoned history differs in its tokens or has entries.

**Second fix.** A new member that got its first entries before the restored server learned of it still caused the exit. Nothing in its answer tells those entries from the ones of an
abandoned history without a token of its own. So the replica now ignores such answers for 10 s, in which a map or an entry lists a real member. The network may delay an answer
for as long, so no fork is missed that had to be noticed.

**What remains.** The server still exits if it reaches the new member, and for those 10 s gets neither a map nor the entries of that shard. The 10 s count once for each replica and boot.

**Tests.** `joining_member_with_entries_retires_one_replica_of_an_old_disk`, which fails without the second fix, and
`store_with_entries_that_stays_unlisted_stops_the_server_with_an_old_disk`, which shows the exit that remains. The first fix has only its seed.

**Cost.** A restored group notices an added server 10 s later, if both have the same history.
