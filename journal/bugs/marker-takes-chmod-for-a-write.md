# `--marker` took a `chmod` for a write

**Found by** a model that tested it with unmodified models, and did not write it.

**How it showed.** `chmod g+r` between two restart files saved the torn set, and the ocean repeated a step after a crash.

**Cause.** A new version of the marker was detected by its status change time alone.

**Fix.** A version is the inode, the length and the modification time. The other entries are compared with the status change time at which that version was
first seen.

**Rejected or wrong.** Comparing the entries with the modification time of the marker would refuse every set whose files are renamed into the directory.

**What remains.** `cp -p` of a constant marker on another machine of a gang saves only the first set. It has no inotify event, and changes only the status change time, exactly as a `chmod` that keeps the mode
does there. Saving at such a change would bring this bug back, so no fix exists on the machine of the script. Left to try: an inotify watch on each machine of the gang, which reports to `exec`.
`test_marker_from_another_machine_may_keep_its_time` is expected to fail.

**Cost.** None.

**Test.** `test_status_change_of_the_marker_saves_nothing`.
