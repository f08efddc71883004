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

**Fix, in part.** The replay is refused instead. A call that replaces a file which has changed since the open logs the inode, birth time and modification time of its own file, and the length of the replaced
one, in the name of its staging directory. A replay fails if it finds that inode written since its own open, with that length, and with other contents than its copy.

No `publish` of another process keeps the inode. A write in place by another process ends at most that incarnation, because it is older than the open of the next. The program that writes the path does so in each
incarnation, so its job fails. That also hits one that would have replaced the wrong file in its next cycle: a consumer may read it before that.

**What remains.** The first file stays if the program creates it with a new inode, writes it before its open, or gives it another length in each run, and in a hot standby or without birth times. A new inode
has the trace of the right program above. A refusal of that would hit every replay of workers that keep publishing at one path.
`test_replay_repeats_a_publication_over_a_file_of_the_program` is expected to fail.

**Cost.** One `lstat` for each `publish`. One that replaces a file of its own run also moves its file to a second staging directory. Not measured.

**Tests.** `test_replay_that_overwrites_its_publication_is_refused` and `test_replay_keeps_a_change_of_another_process`.
