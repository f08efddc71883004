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

**What could.** The row of A does differ: it lacks call 1. A replay could compare each put with the row of its shard. That would notice the loss only for an
unfinished process, and only since its last checkpoint. It was not built. The servers notice the mixture through their markers and the rendezvous
directory, which the operator has deleted here, against the manual's "Restore every server from the same backup".

Servers that share no shard could also store each other's start tokens, and refuse a mixture. That was only considered. It is a third
record of what the deleted ones showed, and whoever must continue from the one copy that is left would need a way to delete it too.

**Test.** [`copies_of_different_ages.py`](../../tools/known_issues/copies_of_different_ages.py), expected to fail.
