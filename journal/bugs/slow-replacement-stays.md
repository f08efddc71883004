# A new replica on a slow server is never replaced

**Found by** a model that tested the replacement of lagging replicas, and did not write it. Release 0.9.0 has it too.

**How it shows.** A repair, a drain or the move of a lagging replica picks a server whose link is below the write rate of the shard. The move never ends, although another server is idle.

**Cause.** The planner ignores the lag of a joining member while the member that it replaces is still listed.

**Open.** To try: remove a joining member that lags if another target exists that is not evicted.

**Test.** `tools/testbed/known_issues/test_slow_replacements.py`, expected to fail.
