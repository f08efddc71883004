# The reproduction scripts of 0.2.0, run on 0.7.0

**Problem.** The check of 0.7.0 ran 120 of the 178 scripts that once showed a bug. The rest included three old-disk scripts whose setup had failed for several releases, so nobody knew
whether those losses were fixed or only hidden.

**Runs.** Each ran once, on four cores of a loaded machine. The scripts of the core, limits, storage, guards and replication used the release build of 5c133c6a. Those of C and Fortran, the alert
rule and the ports other than `known_old_disk_bugs` and `idle_connections_block_recovery` used a development build of eea2cc00, which has the next format numbers. Of 67 runs, some of which repeat the earlier check, 57 passed unchanged.

| Script | First result | Verdict |
|---|---|---|
| `known_old_disk_bugs` 1.2, a founder restored with its claim | Setup: two of four servers no longer found a cluster. | Fixed. The port starts all four, pauses them when the claim appears, and copies the founder 3 s after only it has continued. Twelve calls of `status` list four servers, and five readers see all 30 tuples. |
| 3.1, the sole control voter restored, then a power loss | The same. | Fixed. With that port, the cluster serves all 30 tuples. |
| 1.5, the source of a moved directory beside a new disk | Setup: the new replica never joins over the cut link. | The setup was the bug: a new replica now needs the marks of a majority of the voters. With the link restored, the old directory and the lagging peer do not answer, which is right. |
| 3.9, a reboot with a dead server | The intact majority blocks. | A known issue of 0.7.0, and no loss. |
| `idle_connections_block_recovery` | Setup: the rendezvous directory has other files too. | Passes after a port. |
| `repeated_deletes_free_nothing` | Setup: its batch of 50,000 tuples is refused. | Passes with batches of 2,000. |
| `fortran_string_results_race` | Setup: a group takes a list of members. | Passes after a port. |
| `mismatch_with_paused_member_not_resumable` | Setup: rank 1 waits for its group to form. | Passes with a barrier first. |
| `suspend_file_leaves_restart_directory` | Setup: it expects the exit code 0. | Passes when 75 is accepted too. |
| `reinstalled_seed_splits_cluster` | Setup: `init --seed` needs `--data-dir`. | Its port passed in the earlier check. |
| `restored_copy_joins_original`, which the earlier check had not ported | The same. | Passes with `--data-dir`. |

No script showed a new bug. A script tests one input, so the simulator's old disks remain the broader evidence.

## All scripts, on 0.9.0

All 178 ran once on the release build of fbab1312, six at a time on four cores of a loaded machine. 153 passed, six of them after a port. Of the other 25, 24 passed after a change
of their setup, which is now in the scripts. None showed a new bug.

| Scripts | Change |
|---|---|
| Five of the table above | Those ports. |
| Two | `faketime` and the headers of FUSE were missing. |
| `dns_outage_delays_recovery` | `init --seed` needs `--data-dir`. |
| Three with a `Group` | It takes a list of members. |
| Nine with a second handle | A second stream, or an external process. `named_handle_exit_zero` now uses one stream, since its trigger is refused. |
| `replayed_checkpoint_never_flushed` | Its third batch of 150 MiB stalled 4 MiB short in a quota of 256 MiB, also without the kill. Batches of 132 MiB pass, and two of them still exceed the quota. |
| `blamed_holder_ignored` | It required a copy on the quarantined holder. The checkpoints now go to the servers instead, and the worker resumed after 16 s. |
| `partial_restore_cannot_be_confirmed` | It followed a remedy that the manual [no longer offers](bugs/partial-restore-cannot-be-undone.md), and now follows the other. |
| `stale_branch_writes_into_new_copy` | A branch now opens its process before the download, so the script pauses it before its first tuple. |

`upgraded_second_handle_not_held` needs an installation of 0.1.0, and did not run. A script that opens a second name may pass only because that open is refused, as `named_handle_spawn` does.
