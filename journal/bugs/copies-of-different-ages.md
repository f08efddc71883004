# A process continues after a restore from copies of different ages

**Found by** a model that read [the check for restores](restore-check-had-gaps.md). Another reproduced it with real servers.

**How it showed.** Two servers had the sole replicas of their shards. One was restored from an older copy, and the markers and the rendezvous
directory were deleted, without which the servers do not serve. A handle whose last call was on the other server finished, with 14 of its 32 puts missing.

**Cause.** A handle checks only the shards of its last call. That covers all calls only if every shard goes back to the same moment.

**Why a stricter check in the handle is no fix.** A handle could remember its last call on every shard. But all that it can do on a loss is to fail, and its successor has
only what the shards have. A put logs no determinant, and a row keeps only its last call. If call 1 put a tuple on shard A and call 2 one on
shard B, the frontier is call 2 whether or not A has gone back, so the successor does not send call 1 again.

A run with a new incarnation confirms that (`reopen`): it replayed without an error, and lost 30 puts in two restores of 32 puts each, although the old
handle had noticed one of those restores. So a stricter check would turn a silent loss into a restart and the same silent loss. And after each loss of all
connections, a write would wait for every shard that its process has ever used. The puts of finished processes have no handle at all.

**Dropped attempt.** The row of A does differ: it lacks call 1. A version in which a replay compared each put with the row of its shard was built, with the
stricter check in the handle. It noticed the loss only for an unfinished process, and only since its last checkpoint, after the old copy had served everybody else.
It ran in every replay of every cluster, where a wrong alarm fails a job, and made a write wait for every shard that its process had used.

**Fix.** The servers refuse the mixture. With one replica, each start adds a token to the [history](../../docs/internals/replication.md#two-histories), and the control
shard records the length that each store has synced. A store that is newer than the control shard has a token which that lacks, and an older one is shorter than its record.
Either server exits at its first heartbeat. That covers finished processes too. Whoever must continue from the mixture empties the file `history` of that store.
At first a missing file meant that, and a model that tested the fix lost half of 100 puts with a backup from before 0.5.0, which has none.

**Cost.** With one replica, a start costs one control entry, and one more for each server. Continuing from an old copy of one server takes that further step.

**Still open.** The ages are counted in starts. Copies that were made while the servers ran, against the runbook, or that differ only by a run which ended before its
first heartbeats, look alike. A handle then notices the loss only on the shards of its last call. A server also answers until its first heartbeat does, which takes longer while the control shard is down.
`copies_of_different_ages.py` (now deleted) shows the first, and is expected to fail.

A second reader found no proof that these cases must stay, and tried neither of two remedies. The history could get a token every few seconds instead of at each start. That would
narrow the undetected difference to that interval, but an idle cluster would sync every store in it, and histories are compared only within 128 tokens. And a sole replica could wait for its first
heartbeat, at the cost that no restarted server answers while the control shard is down. No bounded interval catches every mixture: that takes a record outside the store for each commit.

**Test.** `sole_replicas_from_copies_of_different_ages_are_refused_until_the_history_is_emptied`.

**Closed** for `tuplelog restore`, which [gives the copy a new identity](../backup-and-restore.md). What remains above takes a restore by hand, which the manual no longer describes.
