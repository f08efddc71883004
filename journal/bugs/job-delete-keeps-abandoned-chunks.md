# The chunks of a killed `job cancel` outlived `job delete`

**Found by** a model that listed the recorded limits of the manual, and did not write them.

**Cause.** `job cancel` frees the chunks of the puts that it interrupts, after the job has ended. If the command was killed in between, the manual said to
repeat it. But the natural next step is `job delete`, which looked for such chunks only if a member had been retired. No job was then left to cancel.

**Fix.** `job delete` always looks for them. Letting the control leader free them would need no command at all, but it would have to ask every tuple shard
and keep that state across its terms. At most one put of each worker is at stake.

**Cost.** `job delete` scans the chunk shards once, as `job cancel` does.

**Test.** `job_delete_frees_the_chunks_that_an_interrupted_cancel_has_left`.
