# Two commands wrote to, and deleted, the target of one branch

Found by a model that tested the operator's tools, and did not write them.

**How it showed.** Two `job branch` with one new name started together. One reported the copy, and the other deleted it. A job that was
submitted to that name during the copy was deleted too. And a paused command, whose incomplete copy had been deleted and made again,
continued into the new copy, which then had every tuple twice.

**Cause.** The target was only a name. `create_space` returns a space that exists, each open found whichever space had the name, and the
cleanup deleted it after any error.

**Fix.** The first open creates the space exclusively and reserves it. Later opens name its id, and no other open or job may enter it until
the commit that creates the job. So the cleanup deletes only what the command has written. It is skipped if the outcome of that commit is unknown.

**Rejected.** A token in the space and a cleanup command that checks it. That stops the deletion, but another client could still put
tuples into the copy. With the reservation neither is needed.

**Cost.** One field in control format 4. An interrupted copy cannot be opened, only listed and deleted.

**Test.** `target_of_a_branch_is_used_only_by_the_command_that_has_reserved_it`.
