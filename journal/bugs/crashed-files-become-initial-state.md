# After a crash before the first checkpoint, a model started from the files of that crash

**Found by** a model that tested the caveats of the manual, and did not write it.

**How it showed.** A model updated `RESTART` in each cycle. The replay applied two increments again, and gave 106 instead of 104.

**Cause.** Without a checkpoint, `restore_directory` and `restore_file` changed nothing.

**Fix.** The first restore copies the path into a record beside it, and each later one without a checkpoint brings that back. See [the
decision](../restart-state.md#the-initial-state).

**Cost.** One synced local copy of any path but `restart_path`, at the first start. `restore_directory` then took 14 ms for 10 bytes, 34 to 54 ms for 32 MiB and 160 to 234 ms for
256 MiB, instead of under 3 ms: three alternated runs at a load of 75.

**Test.** `test_successor_without_a_checkpoint_finds_the_initial_state` and `test_worker_that_fails_after_its_finish_finds_the_initial_state`.
