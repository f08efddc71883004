# The second handle of a promoted standby started another hold

**Found by** the model that wrote a test with two further handles, which took 61 s instead of 6 s, and sometimes over 100 s.

**Cause.** A further handle had promoted the only worker of a job, so its own process was still `starting`. The control leader took the promotion of the next
handle for a restart, and held the job. That hold awaited the own process, whose thread waited for the hold.

**Fix.** An open or a promotion by a promoted worker is no restart.

**Tests.** `second_handle_of_a_promoted_standby_starts_no_hold`, and `neither_a_finished_nor_a_blocked_handle_promotes_a_standby_that_replays`.

**Cost.** None is known.

**The next standby brought that hold back.** A model that followed up a lead paused a promoted worker until it had a standby itself. The worker then promoted
three further handles, which took 2.2 s instead of 0.02 s in one of three runs: its next lease renewal ended the hold. No answer was wrong.

The report blamed `has_promoted_worker`, which was a wrong guess. Every open or promotion counted as a restart while the process had a standby, whoever sent it. Now
only one of that standby does (`second_handle_of_a_promoted_standby_starts_no_hold_beside_the_next_standby`). The guess did apply to
[two other rules](control-shard-misses-standby-handles.md).
