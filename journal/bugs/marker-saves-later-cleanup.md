# The last marker of a model also saved what the script removed next

**Found by** a model that tested it with unmodified models, and did not write it.

**How it showed.** The script removed its flag right after the model. The marker saved the state without it, so the successor took the next input, and one
forecast was missing.

**Cause.** A directory may be one tick newer than the marker, whose creation changes it. No timestamp orders two changes in one tick, which has 1 s on Lustre.

**Fix.** `exec` also watches the tree with inotify, and skips a set if this machine has changed it after it wrote the marker. Timestamps remain the only
evidence if another machine writes the marker, for a directory that is newer than the last checkpoint or marker, and beyond the inotify limits of the user.

**Rejected or wrong.** Without the tolerance, a removal in the same tick still passes. Refusing a set that lacks an earlier entry would skip every set of a
model that deletes its old files.

**Cost.** One inotify instance, and one more listing of the tree for each set. Not measured.

**Test.** `test_marker_does_not_save_a_change_in_the_same_tick`.
