# `restore` and `backup` failed on read-only sources and usual archives

**Found by** a model that tested the tools of operators, and did not write them.

| Source | How it showed | Cause | Fix |
|---|---|---|---|
| An archive with a directory of mode 0555, without root | "cannot remove" after all stores were written. The unpacked keys of the original stayed in the target. | `tar` keeps the mode, and `remove_dir_all` does not change it. | `remove_tree`, as for restart directories. |
| `tar -cf ocean.tar ocean`, or an archive of a backup | "cannot read cluster file" | Only a cluster directory at the top of the archive was read. | The restore descends through single directories, and then reads what it would read unpacked. |
| A read-only mount, such as a snapshot, or a write-protected tree | "Read-only file system" | The lock and the logs were opened for writing. | The logs are opened for reading, and the lock is shared if it cannot be written. |

Every copy is writable by its owner. The first fix did that only for the files of stores, so the restored cluster could not open `logs/*`. Its test had started that as root.

A shared lock still refuses a running server. It cannot answer probes, so a server that is started through a writable path during the copy takes the directory over
after its timeout, as from a paused command. Both commands now notice that after the copy, and fail.

**Tests.** `test_archive_is_restored` and `test_cluster_on_a_read_only_mount_is_copied_only_while_it_is_stopped`.
