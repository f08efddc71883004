# A branch or an export lacked data, and exited with 0

Found by a model that tested the operator's tools, and did not write them.

**How it showed.** A process outside the job took results during `job branch`. They were neither in its copied checkpoint nor among the copied
tuples. And `space delete` during `tuple export` left a file with a tenth of the tuples.

**Cause.** Both commands checked their source only before they read it. The control shard sees no calls, so the revision of the job proves
nothing about them. A shard answers for a deleted space with an empty last page.

**Fix.** After the last tuple, the branch reads the row of each process on each tuple shard again, and compares all process records, finished
ones included. Any difference fails it. `tuple export` and `tuple list` check that the id of the space still exists, which suffices because
the control shard deletes it first.

**Cost.** One more request for each process and tuple shard. Even a `tuple read` in the source fails a branch, because a row does not say
whether its call changed anything.

**Tests.** `branch_fails_if_a_process_takes_a_tuple_during_the_copy`, `export_fails_if_its_space_is_deleted_before_its_end`.
