# A restore without a checkpoint removed delivered and corrected files

**Found by** a model that tested the [fix of the initial state](crashed-files-become-initial-state.md), and did not write it. No release has these regressions.

**How it showed.**

| Trigger | Effect |
|---|---|
| A coordinator writes the initial files of a member after the restore of that, and the member is killed. | The successor moved them away, and made a cold start: 1 instead of 101, with exit code 0. |
| A user corrects an initial file, and resumes the job. | The wrong file came back. |
| A program removes its first restart directory before a durable checkpoint. | `rmdir` failed, because the record was in it. |
| A model makes its path a link to a new file. | The successor found no record, whose name depended on the target, and repeated a step. |
| The directory has an open log, a FIFO or an absolute link to itself at the first restore. | It was refused without a fault, because the digest used the scan of a checkpoint. It now has its own, without those checks. |

**Cause.** The restore brought back a copy of the first start, and so took every change for a write of the crashed incarnation.

**Fix.** A restore without a checkpoint [never changes its path](../restart-state.md#the-initial-state). It refuses changed initial files, and its error names the remedies. The record
has only a digest, is named after the path without its last link, and is deleted with the lock files of its directory.

**Rejected or wrong.** A log without a match does not prove that the process wrote the files itself: it may have been killed before the take that announces them.

**Cost.** A model that starts without files, and reads those that it finds after false, again repeats its first steps, as in 0.9.0. It now gets a warning.
A successor without a checkpoint is refused if a delivery was in progress at the first restore: the rest of that looks like a write of the crashed incarnation.

**Test.** `test_first_restore_accepts_what_is_gone_before_the_checkpoint`, `test_successor_finds_the_files_that_another_process_has_delivered`, `test_restore_without_a_checkpoint_accepts_or_refuses_but_changes_nothing`,
`test_first_restart_directory_can_be_removed_before_a_durable_checkpoint` and `test_successor_is_refused_an_initial_file_that_has_become_a_link`.
