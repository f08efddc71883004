# A replay replaced the file that another worker had published

**Found by** a model that tested the clients, and did not write it.

**How it showed.** An archiver had moved two versions of a file away, and their worker crashed. Another worker published version 3 between the two replayed
calls. The file ended as version 2.

**Cause.** The marker of a recreated file said only that this process had once recreated it, and only its own live calls removed that. Its creation and the
first link were also two steps, between which another incarnation could remove it, so that an older version stayed. And that link failed on a file system
without links between directories, which failed the job.

**Fix.** Each copy has a marker of its own, whose name has its inode, length and time. A replay replaces only a file that an earlier marker of its process describes. The markers of a file are in one directory for all processes of a user, which any live call removes, so a paused replay loses its source. A missing file is created with `RENAME_NOREPLACE`, or else by a link, or else by a link within its directory.

Two windows remain, each between two adjacent system calls of a replay. A program other than tuplelog may replace a recreated file just then. And a live call may do so,
if two whole replayed calls fell between its removal of the markers and its rename. Markers of 0.9.0 are ignored, so an upgrade in the middle of a recreation keeps that copy.

**Rejected or wrong.** Comparing the inode alone leaves the pause before the rename. Removing the markers of all processes alone misses every other program.

**Cost.** A replayed call that recreates a file syncs four directories. A live call has the same lookups as before. Not measured.

**Test.** `test_replay_replaces_only_its_own_earlier_copies` compares seeded histories with a model. Also `test_paused_replay_leaves_no_older_version` and
`test_replay_recreates_a_file_without_hard_links_between_directories`.
