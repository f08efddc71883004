# A gang on local disks finished without its last checkpoint

**Found by** a model that read the code of `exec`, and did not write it.

**How it showed.** `tuplelog checkpoint` acted as with `--if-due` there, and exited with 0. The worker finished with an older checkpoint or none, and its scratch directories were deleted.

**Cause.** Several streams may save a part only when stream 0 has found one due (R33), and never in a replay.

**Fix.** `exec` has every machine capture its directory anyway. The session keeps such a part for itself, and its `finish` flushes it unless another has followed (R31).

**Rejected.** Waiting until a checkpoint may be saved misses one in a replay. Saving the directory at the exit would give a successor a state from which its script repeats the later calls.

**Cost.** Each `checkpoint` copies the directory, as it does with one stream. `--if-due` avoids that.

**Tests.** `finished_gang_with_local_disks_keeps_its_last_checkpoint_also_after_a_replay`, `finish_flushes_the_last_parts_that_were_not_due_unless_a_checkpoint_has_followed`.
