# An upgrade failed a gang on local disks

**Found by** a model that tested unmodified models, and did not write the code.

**How it showed.** The `tuplelog` command was replaced under a running gang. Its next restart failed the job with `ProgramChanged`.

**Cause.** A part server opened its stream like any executable, so the job pinned the `tuplelog` command as its main file.

**Fix.** A part server has a constant main file, and still pins the declared files of its machine. It checks under the highest stream index, because a job that an earlier
release has started still has the old command under the real one. Sending no check would have ended the comparison of a `--program-file` between machines.

**Failed attempt.** The index `u32::MAX`, which servers refuse.

**Test.** `test_gang_on_local_disks_restarts_after_an_upgrade_of_the_command`.
