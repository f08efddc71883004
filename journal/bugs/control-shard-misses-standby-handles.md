# The control shard did not know the handles of a standby

**Found by** a model that tested [an earlier fix](further-handle-promotes-standby-early.md) and did not write it (the first two rows), and by the model that fixed those.

| How it showed | Seen on |
|---|---|
| A promoted standby opened a name that it had finished in its replay, handled the refusal and crashed. Its successor was not refused, and diverged. | real processes |
| After a promotion, an unfinished handle that no worker opened again kept the logs of all later handles, which filled the disks. | real processes |
| One OS process of a standby finished a handle, and a later one opened that name. It was not refused, so a duplicate task counted as done twice. | real processes |
| Once a promoted worker had a standby itself, a handle that it had yet to take over no longer kept the logs that it enclosed. The replaced original could also trim the log of that handle. | the state machine |

**Cause.** A standby opened handles, and repeated the `finish` of retained ones, without a commit. So the client refused a second open from a list of its own, in one OS
process. And the control shard presumed that a promoted worker had every unfinished handle open. It recognized such a worker by `epoch == standby_epoch`, which the next standby changes.

**Fix.** The control leader records the opens and the repeated finishes of a standby in memory, and logs that record just before the promotion. The control shard decides all four
cases from it, and the list in the client is gone. A new leader lacks the record, so it ends the standby of a worker that has further handles.

**Failed attempt.** The first version logged each open and `finish` at once. So a standby changed the control shard before its promotion, and its refused open could close a name
to the successors of a live original. `r20_standby_replays_complete_calls_without_changing_any_shard` and one other scenario failed; they had not been run before that commit.

**Rejected, by reasoning.** Reporting only the refusals of the client fixes the first row alone. Ending the presumption a lease after the promotion would free a log by time (I3).

**Cost.** If the control leader changes during the replay of a standby whose worker has further handles, that process recovers after the lease instead. One request for each repeated
`finish`, and one more log entry for each promoted standby; not measured. Three commands and one field in control format 6.

**Tests.** `finishes_and_refusals_of_a_standby_are_logged_only_with_its_promotion`, `new_leader_ends_a_standby_with_unknown_handles_and_moves_its_process_after_the_lease`,
`successor_of_a_promoted_standby_gets_the_same_refusal_of_a_finished_name` on real processes, `name_that_was_refused_to_a_standby_is_refused_to_its_successor`,
`handle_that_a_promoted_standby_has_yet_to_take_over_keeps_the_logs_that_it_encloses`, `checkpoint_of_a_replaced_worker_is_refused_after_the_start_of_the_next_standby` and
`standby_that_opens_its_own_process_again_may_repeat_a_finished_handle`.
