# A set-up call hides a slow start

**Found by** a model that tested recovery, and did not write it.

**How it showed.** A worker made one call if it had no checkpoint, and then always loaded its input for 20 s. The recovery from two
machine losses took 90 s, and `status` had not warned. A program with a measured start of 22 s took 74 s, of which `status` did warn.

**Cause.** `StartTime` counts only the time before the first call as the start. In the first incarnation the load follows that call,
so the start is estimated as 0 s.

**Fix.** The set-up is the longest step up to the first checkpoint, less the longest other step. A long step that recurs cancels itself.

**Cost.** One long step before the first checkpoint counts as a start until it recurs, which makes checkpoints somewhat more frequent.

**Test.** `setup_is_a_long_step_that_precedes_the_first_checkpoint_and_does_not_recur`.
