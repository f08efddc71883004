# A leader with a hung disk kept its shard

**Found by** simulator seed 1000010275 at 7f7152a5 and 9b410b3b, 1 of 300 feature seeds. The disk of a server hung at 2 s. The server was named and
evicted, but led `tuple-0` until the job had stalled for 60 s. Later commits give that seed another schedule.

**Cause.** A leader noticed its hung disk only when the followers committed an entry that it had not synced. With three voters, that takes both followers.
If one of them needs an entry that has left the cache, the leader reads it from the hung disk, and so nothing commits any more. The eviction did not help:
a membership change takes precedence over the transfer, and that change then never commits. A transfer also needs the successor to have the whole
log, so it cannot end if both followers wait for a read.

**Fix.** A leader that cannot apply its next entry steps down once a voter has been ahead of it, or has waited for one read, for 3 s. The other responsive
voters must form a quorum. The check precedes every other step of `reconcile_placement`.

**Rejected.**

- Transfer before the early returns, if the server is evicted. The eviction needs a working control shard, whose leader can have the same fault.
- Step down whenever a write is late. A stall of a shared file system would end every leadership, also the one that answers `status`.

**Tests.** Four tests in `tuplelog-replication/tests/cluster/hung_disks.rs` timed out before: one or both followers need a read, a membership change is
unapplied, and only reads hang. The fifth checks that a leader keeps its term if all disks stall, or if a follower is dead.
At 9b410b3b with only this fix, the seed passes: the leader steps down at 5.2 s, and its successor leads at 6.0 s.
