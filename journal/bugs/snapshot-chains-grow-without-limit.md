# The snapshot chains of the last replicas of a log grew without limit

**Found by** the simulator, with the stability seeds 2000000029 and 2500001206. A model that did not write the storage traced them.

**How it showed.** Long after a fault, a healthy server alternated between `High` and `Full`, and was bypassed. Its tuple log had 10 KB of live payloads and used 2 MB of the quota of 8 MiB.
One chain had 268 increments, with 1,080 KiB, on a whole snapshot of 8 KiB.

**Cause.** Only one replica of a log at a time may replace a long chain, and the others save an increment meanwhile. The reclaimer asks many replicas at once, in the order of their
shards. So the first one that was due took the turn, and with six replicas the last seldom had one. No pressure frees those files, and a recovery reads all of them.

**Wrong guesses.** The cleaner, and determinants that late flushes had kept. The chunk log had a constant size, and so had the whole snapshots.

**Fix.** Each replica counts the increments that it has saved while a replacement was due, and yields to one with a higher count. A required snapshot, as after a failed save, does not yield.
A queue was rejected: a replica that becomes idle at its front would block the others for ever. Here they pass it once their counts are equal.

**Cost.** Beside such an idle replica, each chain gets that many more increments. No format changes.

**Test.** `replicas_that_save_together_replace_their_chains_in_turn`. Two of the first six variations of 2000000029 failed before, and none does now. It was not reproduced on real processes.
