# Members that linked one input refused each other's checkpoints

**Found by** a model that tested the programs of users, and did not write it.

**How it showed.** Eight members made a hard link to one grid in each cycle, and were restarted about 70 times in 160 cycles.

**Cause.** Every `link` and `unlink` advances the status change time, which the two scans and the marker compare.

**Fix.** A file with several names is compared by its inode, length, mode and modification time. The reads start one tick after the first scan, so a write
changes that time.

**Cost.** A writer of such a file that sets its time back during the capture is not noticed.

**Test.** `test_other_names_of_an_input_may_change_during_a_checkpoint`.
