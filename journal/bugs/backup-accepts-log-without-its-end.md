# `backup` and `restore` vouched for logs that were not what their store had acknowledged

**Found by** a model that tested the operator's tools, and did not write them.

**How it showed.** Every command exited with 0 and listed no loss.

- A sole replica lost the end of its last segment. Its server refused to start, and recommended `restore`, which gave 20 of 50 tuples.
- An archive of servers with `--chunk-dir` was unpacked beside the live cluster, and imported. A large tuple had no payload.

**Cause.** The tools compared a log only with the marks of its peers. Without a rollback marker, a damaged end looks like a torn write. The links in a copy
of a data directory lead to the live drives, whose logs all agree with each other.

**Fix.** A store saves the mark of each log at each start and clean stop. `StoppedStore::read_summary` compares each log with that and with its rollback
marker. A log that lacks either is old: it is no part of a current majority, but a rescue can continue from it. A linked log is refused if it has been
opened more often since those marks than its data directory. That count needs no file, so it also covers archives of 0.9.0.

Two neighbours had the same cause. With `replica_count` 1, a start accepted such a log on a machine without markers; it now compares the saved
marks too. `restore` of an archive followed a link to a live data directory; it now refuses that.

**Rejected.** Marks that only a clean stop saves and the next start removes: a refused start would remove the evidence just before the `restore` that
it recommends, and an archive from after a crash would have none.

**What remains.** After a crash, and without its rollback marker, nothing tells the damaged end of a sole replica from a torn write. A start cannot either.

| A second record of the end, in the data directory | Result, in a prototype on ext4 |
|---|---|
| Written after each sync, and not synced itself | It would pass the test, which only kills the server. But after a shutdown of the file system without writeback it named frame 0 of 50, and that is when the marker is lost. |
| Synced before each acknowledgement | The median commit took 412 to 441 µs instead of 209 to 216. It would be on the disk that has just lost synced data, so a second replica is the better use of that sync. Not built. |

No fix exists for a disk that loses all its last writes, as with a volatile cache: it loses the second record too, and then equals a disk that crashed earlier. For damage to the log alone, the
synced record is a fix that is left to try. `test_sole_replica_notices_a_damaged_end_after_a_crash` is expected to fail.

**Cost.** One small file with two syncs at each start and stop. A data directory that was put back at its old path, beside later rollback markers, needs
`--accept-data-loss`.

**Test.** `tools/testbed/regressions/test_backups.py`.
