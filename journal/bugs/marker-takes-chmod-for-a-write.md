# `--marker` took a `chmod` for a write

**Found by** a model that tested it with unmodified models, and did not write it.

**How it showed.** `chmod g+r` between two restart files saved the torn set, and the ocean repeated a step after a crash.

**Cause.** A new version of the marker was detected by its status change time alone.

**Fix.** A version is the inode, the length and the modification time. The other entries are compared with the status change time at which that version was
first seen.

**Rejected or wrong.** Comparing the entries with the modification time of the marker would refuse every set whose files are renamed into the directory.

**Cost.** None.

**Test.** `test_status_change_of_the_marker_saves_nothing`.
