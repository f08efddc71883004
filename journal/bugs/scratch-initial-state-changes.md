# `exec --scratch-dir` restarted from another initial state

**Found by** a model that tested the system against reports of other projects, and did not write it.

**How it showed.** An archive was unmounted while a successor started, which gave a cold start. A script that published its restart files into the original
`--state-dir` was restarted from half of them. Both exited with 0.

**Cause.** Every incarnation without a checkpoint copied the original directory again, and took a dangling link for none.

**Fix.** The copy is saved as a durable checkpoint before the script starts, as without `--scratch-dir`. A dangling link is an error. A gang with local disks
can save no unsolicited part, so it refuses to publish or download into that directory instead.

**Rejected or wrong.** Logging a digest instead would be cheaper, but a log of 0.9.0 lacks that call, and a changed state could only be refused.

**Cost.** One upload of the initial tree for each worker. A job of one empty script took 0.13 to 0.19 s instead of 0.07 to 0.14 s with a tree of 10 bytes, 0.34 to 0.42 s
instead of 0.12 to 0.14 s with 32 MiB, and 1.0 to 1.8 s instead of 0.2 to 0.4 s with 256 MiB. Those are three alternated runs with three local servers at a load of 75, and a
development build against the release.

**Test.** `test_script_in_a_scratch_directory_restarts_from_its_first_initial_state` and `test_initial_state_that_a_copy_would_lack_is_refused`.
