# A further handle promoted a standby before it had caught up

**Found by** a model that tested recovery, and did not write it.

**How it showed.** A worker had finished a further handle at its start, and had then run for 15 s. Its machine paused for 5 s. The standby replaced it
at once, with the whole replay still to do. A thread that waited in `take` on a further handle had the same effect.

**Cause.** Each handle decided the promotion from its own log, and every `finish` counted as a call that the log cannot answer.

**Fix.** A standby completes the repeated `finish` of a retained handle, and its waited checkpoints, without a request. The client then refuses a second
open of that name, as the control shard would. If a hold awaits the handle, its `finish` still promotes, because nothing else reports the checked log.

A call that the log cannot answer waits while another handle of the OS process has logged calls left. The original never returned from that call, so no
logged call depends on it. The wait ends a lease after the open, when the original would have been replaced anyway.

**Tests.** `neither_a_finished_nor_a_blocked_handle_promotes_a_standby_that_replays` on real processes,
`standby_repeats_the_finish_of_a_retained_handle_without_a_promotion`, `call_promotes_after_the_replay_of_the_other_handles_or_after_a_lease`, and
`standby_must_repeat_a_finish_that_the_hold_after_a_resume_awaits`.

**Cost.** A promotion can start up to 20 ms after the last replay ends.

**Limits.** From reading the code, a call still promotes early if the handle that is behind belongs to another OS process, or has not started its open.

**A related bug**, which the same model saw in the code. A handle stays with the original until the promoted standby changes it, so it did not keep the logs
of the task handles that it enclosed. After a promotion, every unfinished handle of the owner now does
(`handle_that_a_promoted_standby_has_yet_to_take_over_keeps_the_logs_that_it_encloses`).

**Bugs of the first version**, found by a model that tested it and did not write it:

| Bug | State |
|---|---|
| A waited checkpoint with the restored bytes still promoted at once. | Fixed. |
| The child of a fork inherited the count of replays, so its first call waited a lease. | Fixed (`child_of_a_fork_does_not_count_the_replays_of_its_parent`). |
| After a promotion, an unfinished handle that no worker opens again keeps the logs of all later task handles, which fill the disks. | [Fixed later](control-shard-misses-standby-handles.md). Dropping the rule would let a valid program lose tuples. |
| The control shard does not learn of an open that the client has refused. The next successor opens that name, and diverges. | [Fixed later](control-shard-misses-standby-handles.md), with a request for the repeated `finish`. |
