# A set-up call hides a slow start (open)

**Found by** a model that tested recovery, and did not write it.

**How it showed.** A worker made one call if it had no checkpoint, and then always loaded its input for 20 s. The recovery from two
machine losses took 90 s, and `status` had not warned. A program with a measured start of 22 s took 74 s, of which `status` did warn.

**Cause.** `StartTime` counts only the time before the first call as the start. In the first incarnation the load follows that call,
so the start is estimated as 0 s.

**No fix was attempted.** It was found just before the release, and the estimate also decides when checkpoints are due.

**Test.** `tools/known_issues/setup_call_hides_slow_start.py`, with a load of 14 s, is expected to fail.
