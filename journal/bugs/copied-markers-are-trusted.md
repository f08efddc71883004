# A backup that included the rollback markers opened as trusted

**Found by** a model that read the code. Another reproduced it with real servers.

**How it showed.** One server of three was down, and the others acknowledged 100 puts. After a power loss, one of those was restored from files that included its markers in
`/dev/shm`. It formed a majority with the lagging server, and a read found none of the puts. The steps of the runbook do not lead there: they copy no marker, and a marker belongs
to one path. Restores without the markers, or to another path, blocked as they should. A backup of all files of a machine does.

**Cause.** A marker on a memory file system was taken to be in no backup.

**Fix.** A marker directory records the change time of its link to the data directory. A copy gets another change time, and the server then discards the markers, as a reboot does.

**Rejected.** The boot id of the kernel: it misses a restore within one boot, and some containers get a new one at each start.

**Cost.** A `chown` or a relabeling of that link counts as a reboot.

**What remains.** Old contents that are written into the existing directory without replacing the link, as `rsync` does within one boot, look like a
[resumed snapshot](undetectable-restores.md). A marker directory of an earlier release has no record until the next reboot.

**Test.** `machine_restored_with_a_copy_of_its_markers_blocks_until_the_current_server_is_up`. The two tests that model a resumed snapshot now replace only the contents of the markers.
