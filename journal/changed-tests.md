# Review of the tests that changed after 0.1.0

## Problem

A change that makes a test fail can be "fixed" by weakening the test. A model that wrote none of the changes compared every
hunk that removes a line from a test, a simulator or the checker with release 0.1.0, and compared the lists of test names.

## Strictness that was lost, and is restored

| Test | What was lost | Now |
|---|---|---|
| The simulator, whose oracle was replaced by `tools/checker` | The oracle required every tuple that was put to be taken. The checker notices a lost tuple only if a later call finds no match, and the leak check sees only tuples that remain. Every other rule has an equivalent, and the checker adds fencing, early timeouts and restored checkpoints. | `check_every_tuple_was_taken` |
| The slowest scenario of the simulator | It built 16 index entries per commit instead of 4, which eased a liveness limit. | It builds 4 again. |
| `corrupt_snapshots_of_different_shards_on_every_node_lose_nothing` | The idle case, in which no log has a tail to supply, was dropped without need. The loaded case is stricter: 7 seeds, and no override. | The idle case is back. |
| `first_small_checkpoints_wait_at_the_disk_quota_while_polls_continue` | It had lost its blocked producers and three quarters of its polls. | Both are back, and it passed 4 of 4 parallel runs. Its longer deadline stays, because any other error now fails it. |

## Changed because the required behaviour changed

| Tests | Verdict |
|---|---|
| Three replication tests that cut the power and now kill | As strict. A rebooted majority must now block, which `reboots.rs` asserts. A restart within one boot still needs only a majority. |
| Two that declare dead peers lost after a reboot; two that replace `--ignore-retired-replicas` by a declaration | As strict. The latter also assert that a declaration without `accepts_data_loss` unblocks nothing. The case that one of them avoids by an extra restart has its own test, which requires recovery without loss. |
| `disk_without_rollback_marker_votes_only_for_log_as_long_as_every_peer_has` | The same assertions. It waits for a condition instead of 20 ms. |
| The simulated operator declares destroyed stores lost | Sound. It never does so for an old disk, and the history is still checked in full, so a declaration that loses data fails the seed. |
| The simulator restores a whole machine instead of a disk with its marker | Stricter for disks: no healing, and no answer within 1 s is assumed. A rollback of memory is no longer simulated. It is a stated assumption, and one replication test and one process test keep its detection covered. |
| `waiters_keep_their_order_across_a_leader_change_*`, `r02_task_that_was_handed_to_a_crashed_taker_is_replayed` | As strict. A disconnect now withdraws waiters. The entry count is still exact, and the second test now asserts that the handover happened. |
| `data_directory_of_format_1_is_readable` expects no waiter | Weaker by itself. `tuple_logs_of_format_1_apply_as_released` compares whole snapshots byte for byte, so stored waiters stay covered. |
| Three "nothing is modified" comparisons omit `*.fence` | As strict for data: those files are empty. |
| `put_waits_on_a_full_shard_after_the_allowance_of_its_process` | The allowance is gone. Its second half is `put_into_a_long_queue_waits_until_the_shard_is_not_full`. |
| `fill_file_systems_with_other_files` deletes the ballast; three tests expect `Depleted` | As strict: the same state, at the new highest level. |
| Six scheduler tests moved to the service | The same counts with one agent, and further cases with 40. |
| Exit code 0 of a complete replay, bool arrays, the message of `spawn`, a take that creates no space, format version 3 | Each asserts the new behaviour exactly. |
| The checker no longer takes a restored checkpoint for a committed one | Necessary: a peer checkpoint may be lost. The simulator keeps the rule in runs without them. |
| The checker and the simulator with standbys | A short silence excuses a replacement only in jobs with standbys. A new check forbids new calls before a promotion. Slightly weaker: a standby that has replayed counts as recovered before it is promoted. |
| The checker times logical calls; lasting faults allow a stall of 60 s instead of 300 s in all | Stricter. |
| `completed_call_leaves_no_timer`, the forwarding tests, one permit per chunk | Each asserts the new behaviour; the timer must lie beyond the replay budget. |
| Six tests of checkpoint admission, two of the signature cache, and one of process groups | Removed with the code that they tested. |

## Changed because the test was wrong

| Test | Verdict |
|---|---|
| The simulator dates a promotion at the end of its call | Sound: the fence is complete only then. Results in between are still checked for identical replay. |
| `repeated_crashes_during_operation_and_recovery_*` widens its range of crash points | Stricter: it reaches the last operations of an open. |
| The harness waits for drained servers; a lasting fault waits for verified servers | Sound. Each restores the precondition that the fault is the only one, and a wait that never ends still fails. |
| On the slow link, a lost packet delays a TCP message | Sound for the limit of 60 s. Messages are still dropped in the fault phase, and datagrams always. |
| `leaders_and_replicas_leave_a_server_whose_disk_is_full` shares its body with a new test | The same assertions. |

## The audit's own changes

`probe_forwarding` waited for `healthy` while it throttled a server. That server is now evicted, and `status` must say so. The
probe still waits for the restarted server to lead a third of the shards, and checks the same results.

The first check of standbys reported 31 calls of a replaced incarnation. The recorder was wrong: it took `is_replaying == False`
for a promotion, but that turns false at the end of the log, and that standby never completed its next call. A promotion is now
recorded when that call returns.

# Tests that changed after 7501a6a

A model that wrote none of the changes compared the body of every test with 7501a6a, read the deleted tests beside their replacements,
and read the changes to the limits, draws and excuses of the simulator, the fault harness and the checker.

## Eased

| Test | What was lost | Now |
|---|---|---|
| `weakest_server_of_a_saturated_cluster_is_not_evicted` | A server with 30 times the median delay under load had to be evicted. No case had an upper bound any more. | Replaced ([blame](blame.md)). A busy server with 15 or 30 times the median delay must be evicted if its load has fallen to 40%, and must stay if the load has doubled. A fixed ratio cannot return: at twice the capacity the weakest server has the whole queue. The two old cases with an eviction at an unchanged load of 10,000 operations/s are therefore lost. |
| `new_control_leader_continues_an_eviction` | It kept a doubled hold of 40 s, and then only the shortest. | Restored. The server echoes the duration, and the test reaches 40 s through two relapses. |
| `delayed_report_causes_no_suspicion` | Both reports had the age 0, so none was delayed. | It sends an older report after a newer one, and one that omits the machine. |
| `throttled_disks_that_are_too_slow_for_the_deadlines_rarely_delay_calls` | Deleted. The model of the bulk scheduler had no disk that is throttled after a burst. | `throttled_device_that_is_too_slow_*` has the old limits. |
| `records_that_are_not_live_in_the_space_add_few_steps_to_an_index_build` | An exact count became a range. | It is exact again. |

## As strict

| Tests | Verdict |
|---|---|
| `every_connection_reaches_the_control_log_while_a_tuple_log_write_hangs` | It drops an option that was deleted with the inline write. The hang and the assertions are the same. |
| The health tests, now on the whole control service | Each deleted case has a counterpart, most with more servers. A worker machine is blamed instead of a process. |
| Three tests of full servers | Replaced by four. An equal disk that stays full is now bypassed, on purpose: two simulator seeds stalled without that. |
| `job_finishes_although_half_of_its_agents_are_broken` | A process without a slot to try now restarts in place, so the exits no longer end. It asserts instead that 200 rounds of them do not fail the job. |
| `quarantine_doubles_*`, `lease_expiry_reassigns_*` | They tested deleted rules. The replacements assert the new ones exactly. |
| The other tests of the flush pacer, the disk window and the link pacer | The device model of the bulk scheduler has tighter limits on latency and utilization. Order, space and expiry keep their tests. |
| `follower_with_stalled_disk_bounds_its_unwritten_entries` delivers in order | Stricter: the follower is offered more, and the bound is the same. |
| `moved_cluster_with_a_lost_log_tail_*` waits for a second frame | Sound. It restores the precondition: damage to an only frame is a torn write. |
| The storage model; the tail of a snapshot | The model now requires a chain without a gap, and still compares every payload. The tail is another exact value. |
| `r07_replayed_put_*`, `Lineage`, the report of a replay, the pinned call hashes | Each asserts the new behaviour. The old hashes stay pinned. |
| The tuple counts of `allreduce` | Exact, and now with the message of a member to itself. |
| The checker, the reconnection test, the descriptor test, the upgrade test | Stricter. A standby has recovered only once it is promoted. |
| The simulator's excuses for failing programs and noisy payloads, and its sampling of states | They apply only to the new classes of seeds. The first 400 seeds keep their limits, but one deleted draw changed their scenarios. |
| The harness counts two impaired servers as an outage | Only in a new fault. The earlier faults keep their limits. |
| The fault `corrupt-copies` changes the memory of the holders | Necessary: a holder now verifies what it receives, so the old injection could not reach a restore. |
| The scenarios of R26 wait for idle workers, and 30 s for further handles | The same assertions, at the new bounds. |
| `standby_does_not_wait_on_an_idle_machine_*` gives each agent one slot | Stricter: the idle machine has the only ordinary slot. |
| `status_warns_of_a_slow_recovery_*` blocks its process after the checkpoint | Sound. An idle handle rightly exceeds its budget again, and the warning must still end. |

# Tests that changed after 9b88d96

A model that wrote none of the changes compared the body of every test and test helper with 9b88d96, and read the diffs of the simulator,
the fault harness, the checker, the audit and the planted bugs.

## Eased, and then restored

| Test | What was lost | Now |
|---|---|---|
| The fault `Throttle` | It failed with the 64 KiB packets of loopback, and was changed to 9,000 bytes. The fault was not wrong: IPoIB in connected mode has such packets, and a policer sees them on Ethernet before segmentation. A machine whose probes passed and whose uploads starved was never blamed. | The packets have 64 KiB again, and a worker reports such a link. The machine also shares one limit, which is stricter. |
| The simulator's check of P6 | A worker that had been held for 27 s could be replaced for the rest of its life, whether or not a slot was needed. | Only while a started process lacks a worker, and for 5 s. That is the documented rotation of slots. |
| `test_job_with_a_mismatched_collective_resumes_*` | It was given `--max-failures 1`. That hid a later bug: with the default, such a job was restarted forever. | It uses the default again. |

## The three that the earlier reviews left weaker

| Test | Now |
|---|---|
| `new_control_leader_continues_an_eviction` | Restored: the doubled hold of 40 s survives a change of leader. |
| `weakest_server_of_a_saturated_cluster_is_not_evicted` | The upper bound is back, on a condition: a slow server is evicted if the throughput has fallen. At an unchanged throughput it stays, even at 300 times the median delay. The case of 150 ms against 3 ms at full rate, which had to be evicted, now has a fallen rate. |
| `data_directory_of_format_1_is_readable` | Unchanged, and still covered by the comparison of whole snapshots. |

## Weaker, because the behaviour changed

| Test | What is no longer required |
|---|---|
| `processes_that_open_at_different_times_pause_together` | The first two checkpoints need not be aligned, and the later ones only lie on a common grid, not at equal times. |
| `period_follows_the_whole_cost_*` | It asserts the steady period, for more costs, but not the first due times. |
| `no_machine_is_blamed_while_most_agents_wait_for_a_processor` | Deleted. Saturation now excuses an overdue probe, but not a failed connection; a new test asserts both. |
| `forwarding_lasts_while_forwarded_calls_are_slow_too` | Deleted with the rule that renewed forwarding. |
| The planted bug `retention-from-standby-start` | It left the catalog, because no seed ever detected it. Only a scripted scenario covers it. |
| `unreadable_snapshot_retires_only_its_replica` | It asserted a retirement that [lost data](bugs/read-error-costs-more-than-a-replica.md). `read_error_fails_the_open_and_retires_no_replica` replaces it. |

## As strict

| Tests | Verdict |
|---|---|
| `throttled_device_that_is_too_slow_*` | The same limits on another model: an idle latency of 4 ms, and the floor of the flushes, 1/16. The earlier model (0.5 ms, 1/4) was run again and still passes. With 4 ms and 1/4 it fails narrowly, at 10.5 ms against 10. |
| The tests that sent a `broadcast`, `gather` or `scatter` early, or to the sender itself | Those calls now wait for every member. The checker requires that, which is stricter. Two tests of calls that could not be aborted gave way to one that aborts every pair of calls. |
| `large_result_is_stored_once` | Exact. A broadcast stores its value once more than before. |
| The tests of a cancelled job, in Python and in the audit | They form the group first, and still wait for the stale messages. New probes cover a group that never formed. |
| The scenarios of R26 | Stricter: they no longer wait for idle workers, and a process without a slot is checked instead of skipped. |
| The scenarios of R8 | A kill keeps the copies of a replay, and a failure voids them. Both are asserted. |
| `first_small_checkpoints_wait_at_the_disk_quota_*` | Sound. Its producers must stay blocked, so they have no deadline; the drain still has one. |
| `moved_server_repairs_the_rendezvous_entry_*` | Sound. It writes after the copy, without which the copy is not old. |
| `cleaner_runs_more_passes_at_once_*` | Exact counts for three quotas instead of one, and the same bound on cleaned bytes. |
| The link tests; `machine_whose_load_explains_its_delay_*` | Repeated pauses count as stalls instead of a median delay, and saturation replaces the load of an agent. Each has its assertion. |
| `r24_exit_of_a_standby_changes_nothing` | It ignores only the reported activity of the live worker. |
| The simulator's aborted collectives | Their exits use the excuse of a failing program, which ends at its next new call. |
| The upgrade test of format 2; the planner test of a full server | The first moved its assertions into a shared function, and the second gained a case. |

## The audit's own changes

Three probes were changed after they had failed: those of replays, `probe_second_crash` and `probe_partial_exchange`.
[The audit](audit.md#the-promises-added-after-9b88d96) gives the reasons. These changes have had no second reader.

## The audit's own changes

| Probe | Second reading |
|---|---|
| `probe_second_crash` | As strict. Every restore line is still compared, and every traceback must be a `FencedError`. |
| `probe_partial_exchange` | Stricter: nine exchanges instead of three, with the same assertions. |
| `probes/replays.py` | Narrower. With a surviving rank, it no longer covers a job that loses all its workers, whose held replay saves no checkpoint and is repeated after a second crash. |

## The changes of 0.4.0

Models that had written none of them read every change to an existing test or checker. Six had become weaker, and got their strictness back:

| Test | What had been lost |
|---|---|
| `job_progresses_while_a_machine_loses_most_packets` | The limit of one restart. |
| The audit's small MTU | Each further worker had another 15 s to move, even if all had stalled at once. |
| The descriptor limit | Every concurrent client could fail without the cause. Now 5% may. |
| The audit's exit status | Any failure after `finish` was excused, not only a kill. |
| `batches_longer_than_one_call…` | Nothing split a long batch in an old space on real servers. |
| `r22_promotion_is_refused…` | The case of a single report. |

As strict: the replayed bytes of `rack_failure`, the check of seed 2500001207, the tests of formations, `worker_that_opens_before_its_machine…`, and the four
tests of withdrawals at a leader change. Those four were right for the earlier design, and no longer assert that a put does not wait for a dead taker.

Gaps that remain: the simulator only counts a promoted standby that fails on its second handle. And the scripts for a DNS outage, a failed sync, a slow
download, a slow holder and a partitioned server ran real processes, while the tests that replaced them use models.

# Tests that changed after e2ef1802

A model read each change that another had made to an existing test.

| Test | Verdict |
|---|---|
| `failure_of_a_finished_child_ends_the_wait_for_its_own_child` | Reversed, because [the behaviour changed](bugs/stopped-child-job-strands-others.md). Its replacement still requires exit status 1 and the cause. That `run` ends beside a grandchild that never does is now required only after a cancellation or a deletion. |
| The two tests of `suspend` in `bindings/c/tests` | As strict. They require exit status 75 instead of 0. |
| The two tests of `process replay` with other threads | As strict. The changed variable is an argument of `env`, because the command now sets those of the job. |
| `retiring_voter_is_not_bypassed_while_its_shard_needs_it` | As strict. Its two cases are unchanged, on five servers in three racks. |
| `long_batch_for_one_shard_is_split…`, `snapshot_of_another_format_version_is_refused` | As strict. |
| The script `stale_take_fences_other_process` | Narrower. It ran real servers, and the tests that replace it script their responses. |
| The script `two_reads_per_checkpoint_deadlock` | Narrower. Its replacement sets the memory pressure in a model. |
| `server_with_an_old_disk_and_its_old_rollback_marker…`, the script `resumed_snapshot_serves_stale_data` | As strict. Hard links keep the inodes, as a snapshot does. The test still requires the same store, so it would fail if the server discarded those markers. The overwrite that it used before has a test of its own. |
| `start_on_an_existing_directory_starts_only_stopped_and_new_nodes` | Narrower, because the test was wrong. It waits until the restarted server serves; before that, the published address is that of its killed predecessor. The assertions are unchanged. |
| `one_slow_transfer_shortens_the_period…` | As strict. Its exact values follow the replay limit, which fell from 23.5 s to 18.5 s. |
| `further_handle_flushes_a_checkpoint_that_saves_a_long_replay…` | As strict about the flush and the `finish`. It discards only the reports of a slow recovery, which the lower limit now causes. |
| `failed_start_keeps_the_previous_server_arguments`, `shard_moves_off_a_full_server…`, `depleted_server_is_drained…` | Stricter. |
| The scripts `slow_copy_repeats_data` and `step_exceeds_free_space` | They now show what remains of their bugs: at 15 instead of 40 Mbit/s, and with two processes instead of one. |
| `shard_that_has_filled_the_memory_of_its_members_is_repaired` | Looser, because the test was wrong. It required copies of small shards to servers at 91% of their memory, which it modelled as `normal`; real ones are full and get none. The large shard must still be repaired at once, and the others after the backlog has fallen to 78%. |

# Tests that changed after 5985f2cd

A model read the old and the new version of these tests, which others had changed when streams replaced further handles. It did not read
the tests that were deleted with further handles, child jobs and the hold after a crash, whose behaviour no longer exists.

| Test | Verdict |
|---|---|
| The scenarios `r22_promotion_is_refused…`, `r23_fence_keeps…`, `r24_waiting…`, `r24_finish_promotes_first…` | As strict. They reopen under the assignment, and expect a mark instead of a finish. |
| `r26_process_without_a_slot_borrows…`, `slots_are_lent_as_soon_as…` | As strict. The loan has no timer now; the put of the lender must still have no effect. |
| `r26_restart_of_the_cluster_at_the_barrier_voids…`, the audit's `probe_pin_*` | Narrower by design. The pinned program replaces the hold after a crash, so the probes declare their version file. A file outside the pin that changes in an outage is now an assumption. |
| `any_other_exit_restarts_the_worker`, `worker_that_is_stopped_after_its_finish…` | Reversed with the behaviour, and stricter: the work after `finish` must be repeated, and not only reported as failed. |
| `streams_resume_from_holders_after…` | Stricter than `second_process_of_a_worker_resumes…`. It has a kill and a rack loss. |
| `test_wait_for_a_predecessor_outlasts…` | As strict. It lacks `--max-failures 1`, but asserts the incarnation. |
| `no_server_or_client_of_the_original_reaches…`, `suspended_job_resumes_from_a_backup…`, `shards_whose_majority_was_overwritten…`, `server_whose_markers_are_overwritten…`, `reinstalled_servers_with_the_files_of_init…`, `divergence_is_not_accepted_across…` | Each runs real servers, and requires the right result or the refusal. Most replace a test that was expected to fail. |
| `sole_replicas_from_copies_of_different_ages_are_refused` | Narrower than its script, which copied running servers. That is [outside the model](outside-the-model.md). |
| `any_history_ends_replicated…`, `repair_lost_rack`, the operator of the simulator | Looser by design: a lost rack is repaired into the others only after an operator has given it up. The final assertions are unchanged. |
| `joint_change_needs_a_majority_of_each_voter_set` | Narrower. The script that it replaces ran real servers. |
| `status_names_what_keeps_a_worker…` | Narrower, because a container that hides the agent's directory can no longer open. Another test requires that refusal. |
| `marked_worker_leaves_an_agent…` | **Narrower.** It dropped the unfinished worker that must stay, and the lower bound on the time. |
| `export_and_branch_do_not_wait…` | **Weaker.** It accepts either outcome of the export. |
| `crash_or_kill_after_finish_restarts…` | **Narrower.** It dropped the case of SIGTERM. |
| `missing_mount_during_suspension…` | **Deleted,** although the script still uses that directory during a suspension. |
| `checkpoint_of_an_asynchronous_replay…` | **Narrower.** Its worker turns the output sync off, so the default options are no longer shown to save that checkpoint. |

The five in bold were reported to their authors. The first has both checks again, the third has its SIGTERM, and the export must exit with 0 or 1. The last two are unchanged.

`r14_finished_process_is_refused…` and the scenario `random_faults` now end with `ForceFinish`, because a `finish` flushes and keeps its checkpoint. Their assertions are unchanged, so they
are as strict about late writes and leaks, but the first no longer covers a late chunk after a program's own `finish`.

Later changes:

| Test | Verdict |
|---|---|
| `worker_that_is_cut_off_during_its_finish_moves…` | As strict about the result and the exit status. The relayed finish is gone, so it needs a second agent. |
| `test_replay_replaces_no_published_file`, `test_fenced_replay_replaces_no_later_version` | As strict, and stricter about a fenced replay. The half about a consumed file is reversed with the behaviour. |
| `crash_or_kill_after_finish_restarts…` | Looser, because the test was wrong: a second checkpoint may become due. It still rejects a restart from no checkpoint, and requires the total twice. |
| The operator of the simulator activates draining servers before it gives up a rack. | As strict. An operator must do that, since the drain is refused otherwise. |
| The tests of old control formats, the Veros ensemble, and those of refused opens in `test_streams.py` | Not read. |

That model changed these itself, so they have had no second reader:

| Change in the simulator or the harness | Effect |
|---|---|
| The worker of an agent finishes by its exit. The exemption for cut-off workers without peer checkpoints is gone. | Stricter. |
| A worker at the replay barrier may lend its slot at once, instead of after 27 s. | It follows the product. |
| A restart needs no cause once a stream has discarded its checkpoint, or the program has been edited. | New excuses, for new behaviour. |
| A scenario without agents spawns nothing, since only an agent may open a spawned worker. | Narrower. The scenario `r15_spawn_advances_the_frontier` still has an external parent. |
| The checker excuses the restart of an incarnation of which a stream never opened. | It cannot see a discarded checkpoint. The simulator can. |

A third model compared the deleted `missing_mount_during_suspension…` with `file_system_error_on_batch_host_does_not_end_chain`. That injects the same fault during the same suspension,
but ends it as soon as the job is suspended. An outage that lasts beyond that has no test.

## Early replacements, home servers, reservations, exclusions and slow disks

A model that wrote none of these features read each changed or deleted test. Changes that only follow a renamed field are omitted.

| Test | Verdict |
|---|---|
| `checkpoint_of_an_asynchronous_replay…` | Stricter: it has the default output sync again. |
| `checkpoint_leaves_the_process_only_after_the_sync…`, `part_is_neither_shared_nor_flushed…` | The agent now syncs, so the copy may reach it earlier. The new tests still forbid a flush before a sync, also with an agent that fails or hangs, and the simulator still rejects a restored checkpoint without one. |
| The tests of the period in `peer_checkpoints.rs`, `parts.rs` and `schedule.rs` | They follow the new rule. The tolerance grew from 0.02 to 0.13 s, and two of them skip two more periods at the start. |
| `process_that_only_waits_saves_once_its_log_is_larger…` | Deleted with its rule. A test of the opposite rule replaces it. |
| `prepare_hang` runs `true` instead of `sleep 600` | As strict. Its job only makes the agent write a line. |
| `preferred_leader_does_not_lead_while_its_disk_is_slower…` | It now sets the eviction itself. The detection has tests of its own, one with real processes, so the pair is as strict. |
| The heartbeat tests of the router | A new mechanism. Four dead servers of five may now lose three heartbeats in a row, where four of nine lost one; a lost rack loses none. |
| `loss_of_every_tenth_packet_shows_on_several_of_many_links` | It was weakened to 60% of the reports, and has its old assertions again. `loss_during_a_burst…` stays **weaker:** it expects one stalled link after 2 s, instead of two after 0.7 s. Five tests of links run as a server, and no longer as an agent. |
| `machine_that_keeps_its_lease_and_loses_its_reports…` | Deleted with its rule, since a report now travels in the heartbeat. |
| The simulator counted a machine as silent if only its agent was cut off. | **Weaker,** and it hid an earlier promotion than in 0.7.0. After the report, its author changed the product and restored the invariant. |
| The scenarios of admission | About twenty tests of permits, tickets and overdue puts went with those mechanisms. One test covers large reads at the memory limit, so **their order and a crashed reader** have no test in virtual time. |
| The three tests in `quota.rs` | A put that can never fit now stalls and suspends its job. `stalls.rs` covers that. |
| `first_small_checkpoints_wait_at_the_disk_quota…` | Its producers got a deadline of an hour, because an external process without one now fails after 60 s of a full cluster. Its own assertions are unchanged. |
| `every_flush_that_trims_is_due…` | Narrower with its rule: a flush must trim a sixteenth of what it writes, and the test takes 1,000 bytes instead of 100. |
| Three tests of `declare-lost` after clean stops, and the probe `test_lost_server_after_clean_stops` | Clean stops no longer block, so they cut the power, or require service without a declaration. As strict, but a declaration without `--accept-data-loss` is tested less. |
| `moved_cluster_serves_once_its_missing_server_is_declared_lost` | It no longer writes while that server is down, which would now exclude it and need no declaration. |
| `corrupt_last_segment` | It damages every frame, since a manifest now follows the first. The old damage remains as `corrupt_frame`. |
| The planner's model has one kind of bulk shard. | As strict as before. **Only the initial balance** is tested with checkpoint shards, beside the simulator. |
| `test_rebooted_majority_serves` | A fixed issue. `majority_that_was_stopped_in_turn_serves_after_a_reboot` has its scenario. |
| `standby_is_not_promoted_while_a_deposed_leader…` | The request now waits instead of being refused. The test still forbids a promotion at that time, and asserts both later outcomes. |
| `test_start_after_a_setup_call_is_counted` | A fixed issue. It became a unit test, so no real double crash is timed. |
| `sender_leaves_homes_that_do_not_forward` | A test of the same change. Its limit grew from six lost heartbeats to seven with the mechanism. |
| `new_cluster_is_exactly_balanced…` | **Narrower.** Its largest cluster has 28 servers instead of 200. |
| The scenario `random_faults` accepts a fence while an earlier open overlaps, instead of once for each. | Looser, since an open whose reply is lost can fence again. Only its diff was read. |
| `draining::Pipeline` | It has at least as many items as before. |
| The simulator accepts a sync of the agent for R32. | It follows the product, and a new planted bug covers it. |

That model changed these itself, so they have had no second reader: the move of the audit and the known issues to [one harness](one-harness.md), and the new faults, which change the schedule of each
seed of the harness. A drain is a new cause for a restart in the checker and the simulator. Seeds of the simulator keep their parameters, but some gain faults, and one in eight lasting faults is now a hung disk.

The rewritten rule of `random_faults` has had a second reader, who agrees: an open that has not returned may take effect at any time, and more than once.

`client_that_never_reads_its_replies_...` failed once in its set-up, and its first fetch returned no payload in 3 of 120 runs, 40 at a time. It asks an arbitrary replica, which
may not have applied the put. It now repeats that fetch until all 30 payloads are there; the load and the memory bound are unchanged. A second reader agrees: the loop is
only the set-up, it still fails on any other reply, and its last iteration is the old assertion.

The same reader checked [the readmission of a voter whose check came early](exclusions.md#an-exclusion-that-outlived-the-outage). It changes no existing test. It only starts a
readmission earlier or declines an exclusion, and either is safe at any time, since a readmission still leaves its evidence first. The remembered check is cleared when an exclusion is written,
so a check from before the outage cannot end it. Two costs remain. A server now announces its separate data 1 s after its start instead of before it opens its logs, which matters only at the first start
of the first such server. And a failure to announce is retried without the warning that it had.

## Gangs, directories, files, ensembles, relayed fences and differences of maps

A model that wrote none of these features read each hunk since d6af04a5 that removes a line from a test, the simulator or the checker. Changes that only follow a new field or name are omitted.

| Test | Verdict |
|---|---|
| Two tests of spares expect `TUPLELOG_RANK=unknown-until-open` instead of no variable. | As strict. They follow the new default. |
| `server_gets_its_first_map_only_from_a_confirmed_leader`, `refused_server_gives_no_routes`, and two tests of bypassed voters | The same assertions, through the tables of differences. |
| The harness of the control service keeps the last lease usage that a reply had. | Necessary: only servers with a control replica get one now. |
| `assert_processes_are_kept` compares in format 9. | As strict, and it asserts that no old manifest is streamed. |
| Six tests of the limit of a tuple or a collective name 4 GiB. | They follow the limit, and still exceed it by the least amount or more. |
| `test_largest_tuple_is_accepted`, `large_values_arrive_intact_and_are_replayed` | **Narrower.** They sent a tuple of exactly the limit through a cluster, and now send 64 MiB and a little. Only validation is tested at 4 GiB. Such an array was [put, sliced, taken and replayed](fault-check-of-scale.md) once. |
| `allgather_counts_only_the_contents_of_its_values`, now `allgather_spans_several_rounds` | It was narrower. The first is restored, in a space whose limit is 64 MiB. |
| Three cases that refused a masked array | It is now a value. A masked array of strings, `numpy.ma.masked` and a view of the data are still refused. |
| The simulator inspects forwarded requests too. | Stricter: the check of the replay barrier now sees relayed fences. |
| The model of the scheduler in the tests of the control state places gangs. | The same order for other workers. |
| The Slurm scenarios wait for passes in the log of `tuplelog slurm` instead of wrapping `sleep`. | As strict. The backoff must now last 62 s instead of 61. |
| `variables_of_script_do_not_replace_exported_ones` | Deleted with the shell variables that it tested. |
| `invalid_chunks_are_refused` has the part `u32::MAX` instead of 17. | It follows the files without a limit. |
| Four tests of queries in `retries.rs` use a chunk shard, and the test of a blocked take has the new times. | They follow the product: a call to a tuple shard now asks its leader only every 2 s. A new test requires that it still finds an unknown successor. |
| `slow_server_gets_no_query_within_its_usual_latency` allows messages to the followers. | It follows the product, and still forbids any to the slow server. |
| The tests of collectives and the simulator use version 5. | The calls of version 4 are now pinned by digests, and its bits are compared with those of version 5. **The simulator no longer runs version 4.** |
| `promoted_result_that_exceeds_a_message_is_aborted_by_every_member` | It was narrower, because the promotion now refuses the result. `promoted_result_leaves_the_last_kibibyte…` covers that KiB again, in a space whose limit is 1 MiB. |
| The simulator has a class of gangs. | The other classes keep their draws and rules. For a gang, the silence of one agent for the lease excuses a restart even if its shim is heard, which is **looser** than for other workers. The harness kills agents under gangs, and has no such excuse. |
| The property test of arrays refuses `U2` instead of `m8[s]`. | It follows the product, which now accepts times. |
| The Slurm scenario of gangs links its own `MPI_Finalize`, and uses TCP. | Its assertions are unchanged. It no longer runs that call of the library. |
| `members_exchange_files_and_continue_without_one_that_is_retired`, the test of the MPI member | Stricter: a chunked file from a named member, and a gang too. A second gang may restart only if it had the killed agent. |

That model changed these itself, so they have had no second reader. The checker excuses a restart by a fault on the machine of any stream of the incarnation, which differs only in a gang. One
in four processes of the harness saves directories, which changes the format of some ranks. The new fault `remove-server` changes the order of the recovery faults of a seed, and no other round.
The testbed waits until a paused process has stopped, which [a measurement](fault-check-of-scale.md#findings) justifies.

## Rolling upgrades, owners of restart paths, and the last known issues

A model that wrote none of these changes read each hunk since 327fb7b9 that removes a line from a test, the simulator or the checker. Changes that only follow a new name are omitted.

| Test | Verdict |
|---|---|
| The harness injects at most four crashes after `finish` into one worker. | As strict. A fifth in a row must fail the job, and the failure limit keeps its default. |
| `test_files_from_before_a_power_loss_are_complete` lists the files before the nodes start again. | Stricter: it sees the disk as the power loss left it, and still requires a loss. |
| The assimilation example holds one cycle until its suspension is pending. | As strict. The suspension keeps its timeout, and still waits for checkpoints. |
| `agent_writes_below_a_directory_of_the_submitter…` declares the id of the submitter. | As strict, since `run` stores that id. A job of 0.8.0 has none and is not checked, which **no test** shows any more. |
| `read_only_replay_writes_only_in_its_own_directories`, two tests of replays in `test_checkpoints.py` | Stricter: five paths are refused for both calls. The two tests declare a writable directory, and keep their assertions. |
| The lease rule of the simulator for gangs | Stricter: a shim that is heard keeps its machine, as for other workers. |
| `test_replay_is_kept_when_a_launcher_hides_the_kill` | A fixed issue. It was replaced by a narrower test, and is now a probe that passes. |
| `copy_over_a_slow_link_sends_its_data_once` has a slower link too, and the test of that name on real sockets is deleted. | Stricter in virtual time. **No test** copies over a real slow link. |
| `long_step_in_a_thread_during_a_take…`, `repair_beside_a_full_member…`, `polling_job_is_not_requeued_forever`, `test_retried_suspension…` | Fixed issues. Each keeps its assertion, and two gain the opposite case. |
| `batch_of_new_shapes_does_not_wait_for_an_index_of_each` | A fixed issue. It reads instead of taking, so that it can repeat the call, and keeps the limit of 32. |
| The known issues of `sys.exit`, of a reopened Fortran variable, of the output directory and of a forbidden space | Fixed issues, with tests in the regular suites. |
| Four tests of queries in `retries.rs` | They follow the product, which sends fewer. Two had stopped naming the servers that get them, and do so again. |
| `older_wire_version_is_refused` | It follows the product, which now accepts a newer peer. |
| The test of `upgrade finish` repeats that command until it succeeds. | Looser, because the test was wrong: the agents of its archive are up for a lease. It still requires the refusal. |
| `large_result_is_stored_once`, `version_5_keeps_its_calls` | They follow the staged slices. The first now rounds to whole operands. The digests of the calls of 0.8.0 did not change. |
| The two Slurm scenarios of polling jobs get a long timeout for their suspensions. | As strict, and they now require a restored checkpoint. The old timeout was shorter than a lease renewal. A polling job that never saves a checkpoint has no test. |
| One polling function and one cluster for all Python tests | The same assertions and timeouts. |
| `simultaneous_reads_of_all_tuples_stay_within_the_memory_limit` has no huge pages, and a limit of 120 MiB instead of 200. | As strict: 115 MB of determinants above a base of at least 64 still exceed it. |

Twelve tests that are expected to fail had been deleted or reversed without a fix, when the manual stated their behaviour as a limit. After this review, all twelve and their known issues were restored.

**A wrong verdict.** This reader judged the rule of 2580a78d sound, by which a retired replica answers for a mark. It considered only the proof of an exclusion, and not the source of a moved directory.
Another reader [found a loss](flaky-tests.md#a-retired-replica-must-not-answer-for-a-mark), and the rule was reverted with its two tests.

That model changed one check itself: the simulator excuses the move of a gang whose machine was replaced before the command started. A second reader agrees that it is as strict.

# The tests that had stayed weaker

A model that had loosened none of these tests compared each with its old form. Its own changes have had no second reader.

## Restored

| Test | What was lost | Now |
|---|---|---|
| `new_cluster_is_exactly_balanced…` | The case of 200 servers | `new_large_cluster_is_balanced_and_needs_no_move` has it, for five sets of ids. The leaders are exact, and none is on a control member. Replica counts may differ by one, since the shards are a multiple of 195. |
| `export_and_branch_do_not_wait…` | The export could succeed or fail. | A second checkpoint has a chunk on every checkpoint shard. Its export must exit with 1, and leave no file. |
| `loss_during_a_burst…` | Two stalled links after 0.7 s | Partly: one after 1 s, and two after 2 s. They appear after 0.9 and 1.7 s of virtual time. The old time belonged to the search by probes, which heartbeats have replaced. |
| `test_gang_survives_an_unreachable_machine…` | The outage lasted for five rejected connections instead of 5 s. | It lasts for both. |
| `test_resumed_job_keeps_checkpoints_beside_a_script…` | The marker, the lost machine and the restored step | `test_marked_set_beside_a_script_without_calls_survives_a_lost_machine` has them. It waits until a holder has a checkpoint, instead of 20 steps. |
| `test_file_calls_during_an_exchange…` | The case in which the exchange completes first | A peer sends the reply either before or after the calls. |
| `test_successor_is_refused_the_files_in_a_recreated_parent` | Its replacement waited 0.1 s before the successor, and checked no state in its accepting case. | It is back, with [the rule that it tested](bugs/initial-record-lost.md). A further test checks the state after an accepted setup. |
| `test_supervision.py` | A recovery had 60 s instead of 30. One crash came 0 or 6 s after the standby instead of 3, and one case had a lease of 10 s instead of 6, without its delay of 12 s. | 30 s, and both old cases run beside the new ones. |
| Three tests of `test_blocked_shards.py` | The shards had 180 s to serve instead of 25. The second fault waited for tokens or for a completed membership change, for up to 180 or 60 s, instead of coming after 10 s in any state. | 25 s and 10 s. The changed condition of the drain is as strict, since it still forbids a full server for 40 s. |
| `test_server_with_a_replaced_drive…` | 180 s instead of 45 | 45 s. |

**A wrong guess.** The first version of the planner test failed, and seemed to show a bug: the median server had 10 peers, and seven shards were only on control members. The cause was the
consecutive ids of the model, for which `rank_load` orders the servers in almost the same cycle for each shard. Real servers have random ids, with which the test passes.

## Not restored

| Test | Reason |
|---|---|
| `weakest_server_…`: an eviction at an unchanged load | The old form was wrong. A slow server and the weakest of a saturated cluster give the same reports at an unchanged throughput, so it required [the eviction of healthy servers](blame.md#saturation-is-not-a-fault). |
| `first_small_checkpoints_wait_at_the_disk_quota…`: a deadline of 120 s for the producers | The old form was wrong. They must stay blocked while the test fills the disk and makes 2,000 polls, so it was a speed target. Each take of the drain still has 120 s, and the wait for the producers has a timeout. |
| `large_values_arrive_intact_…`: a tuple of exactly the limit | The old form was right, for a limit of 64 MiB, and that size is still sent. At 4 GiB, three replicas write 12 GiB, which is unreliable beside other tests with deadlines. **Only validation** is tested at the limit. |
| `random_faults`: one fence for each open | The old form was wrong: an open whose reply is lost takes effect more than once. |
| The excuses for a restart after a drain, a discarded checkpoint or an edited program | Each of these must restart a worker, so the old form would reject right behaviour. The history of the checker shows no discarded checkpoint, so it still excuses **every** incarnation of which a stream never opened. |

# Tests that changed after 81579a27

The background fences of the chunk shards caused three of these changes. They [were withdrawn](bugs/background-chunk-fence-diverges.md), with their five tests.

## Restored

| Test | What was lost | Now |
|---|---|---|
| `fences_go_to_a_new_relay…` | It ran only with `accepts_divergence`, since three tuple shards are too few for a relay. | The default recovery runs too, and relays four fences as before. |
| `fences_of_a_successor_are_repeated…` | It counted three fences instead of five, and discarded the row reads. | It requires a fence of each of the five shards and nothing else, also with `accepts_divergence` and a closed barrier. |
| `r23_call_during_such_a_promotion…` | It accepted any `Fence` where it had accepted no request. | It accepts no request again. |
| The fixed seeds | All servers had the newest active version, so no heartbeat lacked the ages of its renewals. | The seeds of six classes also run with `simulate_unfinished_upgrade`. That takes no random draw, so the other runs are unchanged. The two stability seeds run only with the newest version, and no simulated server refuses a request as `Unsupported`. |

## New tests that had never been seen to fail

One build had 37 switches, each of which disabled one part of the changes to recoveries, fetches, heartbeats, timers and local sockets.
Every test that had come with those changes failed for at least one switch. Three did so by hanging, and were ended after 5 or 40 s:
`expected_connection_opens_without_a_message`, `send_waits_while_the_socket_is_full` and `cancelled_sleep_neither_shortens…`.

These parts failed none of the tests that were run. Each now has a test that fails without it.

| Disabled part | Test |
|---|---|
| A `FenceFrom` waits for the check of its connection. | `fences_from_a_position_are_repeated…` |
| A closed barrier awaits the fences of the chunk shards. | `fences_of_a_successor_are_repeated…` |
| A large put connects to its tuple shard during its upload. | `connection_of_a_large_put…` |
| The session sends a mandatory fetch to any replica. Only the router was tested. | `fetch_that_a_lagging_replica…` |
| A worker is heard from the arrival of its renewal. | `original_is_heard_for_the_heartbeat_timeout…` |
| A driver uses its `descriptor_timer`. | `timeout_with_a_descriptor_timer…` |

`heartbeat_has_the_age_of_each_renewal…` checks the age that a server sends.

No switch or new test covers the call of `connect_group` in the server, the reuse of the socket of a flush, the choice of
`DescriptorTimer` by the agent and its checkpoint store, or the channel and the urgency of `FenceFrom`.

## Programs that name their rank beside spares

A command with the text `TUPLELOG_RANK` [now gets no spares](bugs/spare-rank-evaluates-to-zero.md). The fixture of `early_starts.rs` and both programs of `test_spares.py` read that variable to check its
placeholder, so they now build its name from two parts. Their assertions are unchanged. Only the author of that change has checked this.
