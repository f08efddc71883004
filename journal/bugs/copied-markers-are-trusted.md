# A backup that included the rollback markers opened as trusted

**Found by** a model that read the code. Another reproduced it with real servers.

**How it showed.** One server of three was down, and the others acknowledged 100 puts. After a power loss, one of those was restored from files that included its markers in
`/dev/shm`. It formed a majority with the lagging server, and a read found none of the puts. The steps of the runbook do not lead there: they copy no marker, and a marker belongs
to one path. Restores without the markers, or to another path, blocked as they should. A backup of all files of a machine does.

**Cause.** A marker on a memory file system was taken to be in no backup.

**Fix.** A marker directory records the change time of its link to the data directory. A copy gets another change time, and the server then discards the markers, as a reboot does.

**Rejected.** The boot id of the kernel: it misses a restore within one boot, and some containers get a new one at each start.

**Cost.** A `chown` or a relabeling of that link counts as a reboot.

**Within one boot.** That fix missed old contents that are written into the existing directory, as `rsync` does, since the link stays. So a marker file now ends with its own inode number.
Each start creates a new file, so a copy is in another inode even if it was written in place, and the server discards it. A separate record of that number was rejected: a kill
between the two writes would have counted as a reboot.

**What remains.** A copy of a running server that is written back in place before its next start looks like a [resumed snapshot](undetectable-restores.md).
So do overwritten markers from before 0.6.0. A script (now deleted) shows both. A marker directory from before 0.5.0 has no record until the next reboot.

**Test.** `machine_restored_with_a_copy_of_its_markers_blocks_until_the_current_server_is_up` and `server_whose_markers_are_overwritten_in_one_boot_blocks_until_the_current_server_is_up`.
The two tests that model a resumed snapshot now put the old marker files back through hard links, with unchanged checks.

**Closed:** the mark is now [in a shared memory segment](../marker-segments.md), and both checks are deleted.
