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
