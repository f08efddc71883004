# A joining member made one restored server exit as forked

**Found by** the fixed seed 5000000016 of the simulator, after a faster recovery had shifted its schedule.

**How it showed.** One of five servers returned with an old disk. Its replica of an idle shard was admitted while one peer was unreachable. Twelve seconds later
a new server joined that shard, and the restored server exited with "was restored from a backup, but store ... has later writes to it". Only an operator can end that state.

**Cause.** A new replica inherits the marks that its peers have, and one of those was ahead of the old disk. It answered a check 38 ms after its creation, before
the restored server had the map that lists it. Evidence of an unlisted store means that the whole group was restored. The same answer after that map retires one replica.

**Fix.** An admitted replica that has a placement ignores such an answer while the log of its sender is empty and its history is the same. It asks again every 100 ms, so a
member is then listed, and a store of an abandoned history differs in its tokens or has entries.

**What remains.** A new member that gets its first entries before the restored server learns of it, by the map or by the log, still causes the exit.

**Test.** Only that seed, which fails without the fix at this commit. A later change of the schedule may end that.

**Cost.** None was measured; it adds a comparison to a rare path.
