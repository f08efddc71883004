# `space upgrade` and `job branch` omitted the checkpoints of finished processes

**Found by** a model that tested the operator's commands, and did not write them.

**How it showed.** After `space upgrade old new` and `space delete old`, the final state of a job was gone. A branch failed where one of its workers read the
last checkpoint of a finished one.

**Cause.** The copy selected unfinished processes, with a filter that is older than retained checkpoints. The control shard then created the finished names without one.

**Fix.** The command copies each retained checkpoint to an external process, and finishes that. The commit that completes the copy is refused unless a finished
process has the digest of every retained checkpoint, and gives the copies their streams, times and job.

**Rejected.** Leaving the copies unfinished, for the control shard to finish. A leader of 0.9.0 would leave those names open, and nothing would distinguish them from a process
that has finished during the copy, after further calls. With finished copies such a leader refuses the branch.

**Cost.** Those checkpoints pass through the command, and are stored twice. The command of 0.9.0 cannot copy such a space.

**Tests.** `test_copies_have_the_checkpoints_of_finished_processes`, `copy_is_refused_until_it_has_every_part_of_a_finished_worker`.
