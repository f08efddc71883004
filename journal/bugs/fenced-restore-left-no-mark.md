# The restore of a fenced incarnation left no mark

**Found by** a model that read the lock of restart files. It was shown in a unit test, not on a cluster.

**How it showed.** An incarnation is paused between `open` and `restore_file`, and wakes when its successor has no lock file at that path.
It replaces the file, and the next `checkpoint_file` of the successor stores the old state.

**Cause.** Only standbys and replays marked their restores. A writable handle took itself for the live incarnation, which it cannot know.

**Fix.** Every restore writes [the mark](swapped-restart-directories.md). Its lock file stays after the close, unless `finish` or `suspend` has
succeeded, or a writable handle has gone on to eight paths in other directories.

**Limit.** A fenced program can still write to a shared path by itself. Only `restart_path` prevents that.

**Cost.** A handle that restores and closes without finishing leaves one hidden file, as a kill does.

**Test.** `restore_of_a_fenced_incarnation_is_detected`, in `restart_file::tests`.
