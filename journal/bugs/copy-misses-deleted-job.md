# A copy of a space mixed two states beside a job that was deleted

**Found by** a model that tested the operator's tools, and did not write them.

**How it showed.** During `job branch` or `space upgrade`, a short job replaced 20 tuples of the original space, and was deleted. The command exited with 0, and the copy had both versions of them.

**Cause.** The command recognized a use of the space by its processes, and `job delete` removes those.

**Fix.** After the last shard is copied, the command lists each shard again, and compares the ids of its tuples. That needs no evidence that somebody else can delete.

**Rejected.** Refusing `job delete` beside a reserved space. The reservation does not name its source, so it would refuse unrelated jobs, and it would change how a stored log applies.

**Cost.** A second listing of the space, which fetches no payload that the listing does not carry.

**Test.** `test_copy_notices_a_job_that_was_deleted_meanwhile`.
