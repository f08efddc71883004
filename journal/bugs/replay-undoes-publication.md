# A replayed download or a restore replaced a published file for good

**Found by** a model that tested models as a user, and did not write the code.

**How it showed.** A worker downloaded `state.nc`, published its analysis at that path, and was killed. The job exited with 0, and the file had the download. With `restore_file` the file had
the state of the checkpoint, and a `checkpoint_file` after the `publish` then saved that, so a second crash lost a task. A restore through a link to the newest published file overwrote that too.

**Cause.** A replay repeats each download and restore, but a replayed `publish` used its copy only for a missing file.

**Fix.** The copy also replaces a restart file of the handle, whose lock excludes all others, and a file that this replay has downloaded. The latter gets a marker with its inode and birth time just
before the call, so the fence of [markers](../durable-output.md#a-missing-file) covers it, and so does a successor whose checkpoint follows the download.

The markers are removed within that call, because a successor repeats the download or the restore. The first version kept them until the `finish`, and a tester's `rmdir` failed.

**Rejected.** A marker for every replayed download would be saved in restart directories, and would fail an `rmdir`. Refusing such a `publish` would end programs that run today.

**What remains.** By reading, a restore through a link to a published file is not repaired either if the replay points that link elsewhere, and crashes before it repeats that `publish`.

**Cost.** One `realpath` for each `publish`, and three syncs of directories for a replayed one that follows a download.

**Test.** `tools/testbed/regressions/test_undone_publications.py`.

## A program that writes the path itself

A program wrote a path, and later published another file there. Its replay wrote the first file again, and kept it, because that looks like a newer file of another process.

A prototype around `publish` logged a digest of the file that the call replaced. A right program has the same trace: another process publishes "idle", this one "busy", and the other "idle" again.

| A replay uses its copy if the path has that digest | The program that writes the path | The right program |
|---|---|---|
| Always | repaired | **"busy" replaced the newer "idle"** |
| Only if the file is newer than the incarnation | repaired | right, unless the other process publishes during the replay; **then wrong** |

Both would give a program that follows the manual a wrong answer, to repair one that does not. Neither was adopted.

**Failed attempt.** A refusal instead of a repair was built, and reverted. The live call logged the inode and the time of its file, and the length of the one that it replaced. A replay failed if it found that
inode changed since its own open, with that length, and with other contents than its copy. That spared the publications of other processes. But a model that tested it, and did not write it, showed that one crash
then failed the jobs of two programs that 0.9.0 recovers:

- One sets the time of each file that it has published, whose contents have a timestamp.
- One writes a placeholder at the path in each cycle, so its next `publish` replaces the wrong file.

**What remains.** The replay keeps the first file. Left to try, for a write in place: log a digest of the published file too, and refuse only the `finish`, if no later `publish` has replaced the file.
A program that creates a new inode has the trace of the right program above, so no fix exists for it.
`test_replay_repeats_a_publication_over_a_file_of_the_program` is expected to fail.
