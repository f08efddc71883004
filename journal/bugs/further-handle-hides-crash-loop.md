# A polling further handle hides a crash loop

**Found by** a model that tested the fix for [further handles](further-handles-without-owner.md), and did not write the code.

**How it showed.** The main thread always raised at one step, while another thread polled. With `--max-failures 3`, the job still
ran after 33 starts. 0.2.0 fails it after 4, so that fix caused this.

**Cause.** `credit_owner_with_progress` reset the failures of a worker whenever the frontier of any of its handles had advanced. A poll
advances it in every worker, wherever that crashes.

**Fix.** A recovering handle reports how many calls at the end of its log found no tuple. Those are no progress of its worker.
The job of the script now fails after 4 starts.

**Failed attempt.** Not crediting a checkpoint with the contents of the previous one either. A model that tested that, and did not write it, ran a
consumer without state, whose checkpoints are empty. Its job failed at the sixth crash, after 60 completed tasks.

**Rejected, by reasoning.** Crediting only checkpoints, or only workers whose own handle makes no calls, would also catch a thread that
puts a heartbeat. But it would fail a healthy job whose threads do the work, after a few crashes that are days apart.

**What remains.** A thread that keeps putting, recording, finding tuples or saving checkpoints cannot be told from one that works, and still resets the count.

**Cost.** One field in control format 5.

**Tests.** `crash_loop_fails_its_job_although_a_further_handle_polls`, `polls_of_a_further_handle_do_not_reset_the_failures_of_its_worker`
and `checkpoint_of_a_further_handle_resets_failures_even_with_the_same_contents`.
