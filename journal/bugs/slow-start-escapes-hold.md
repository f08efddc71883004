# A changed program with a slow start escaped the hold

Ended in 0.7.0: see [The replay barrier replaces the hold](../replay-barrier.md). The rest describes the releases before that.

**Found by** a model that tested the native clients, and did not write them.

**How it showed.** Two Fortran processes stopped cooperatively, and were resumed with another command. Rank 1 read its grid for 35 s, and then failed to read its restart file.
Rank 0 had by then put a value of the new version, so the old program diverged too.

**Cause.** After a cooperative stop the log is empty, so the hold waits only for the first call. It gave that up after 30 s, even for another command.

**Fix.** From control format 7, a worker of another command stays awaited until one of its handles waits for the hold.

**A fault of the first version,** found by reading: `lend_slots` took every member with a slot for verified, so it would have evicted the slow worker every 30 s. It now skips awaited members.

**A regression,** found by a model that tested this fix. A worker that had opened a further handle, and then only computed and saved checkpoints when due, held the whole job until its `finish`:
`try_postpone_checkpoint` makes no checkpoint due in a hold. The author had seen that path, and wrongly dismissed it as finite. A worker that may have a further handle now keeps the 30 s
(`r26_worker_that_postpones_its_checkpoints_is_awaited_only_until_the_timeout`), and so keeps the bug. Reporting the postponement as a wait was rejected, by reasoning: it would
start the timeout of the handles that the same thread has yet to replay.

**Cost.** After `job update`, the job waits for the slowest first step. A program whose first call depends on another worker's new call, through a file for example, needs `--accept-divergence`.

**Limit.** A file that is edited under the same command [still escapes](late-handle-mixes-programs.md).

**Tests.** `r26_new_command_stays_held_until_each_worker_reaches_a_call_after_its_checkpoint` and `r26_new_command_lends_no_slot_before_its_first_call`. Each fails without its part of the fix.
