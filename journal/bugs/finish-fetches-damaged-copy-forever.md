# A `finish` fetched a damaged checkpoint without an end

**Found by** the simulator: seed 259, after a change of the heartbeats had shifted its schedule. 3 of 100 variations of that seed failed without that change too.

**How it showed.** A worker stayed in `finish` for good. It had overwritten its last checkpoint, and the copy on its holder was damaged.

**Cause.** Only a missing copy failed the fetch. A damaged one was taken for the overwritten buffer of the own machine, so it was discarded and fetched again every 10 s.

**Fix.** The second damaged copy fails the incarnation as a missing one does, and the successor recovers that state.

**Test.** `finish_fails_if_the_holder_returns_a_damaged_copy_of_the_overwritten_checkpoint`.
