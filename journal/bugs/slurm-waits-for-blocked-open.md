# The Slurm script waited for a worker that waited for the resume

**Found by** a model that tested the Slurm script on a real Slurm, and did not write it.

**How it showed.** A worker called `finish`, the script suspended the job, and the worker then opened a further handle. The allocation idled until its
time limit, which killed the worker. Its result was lost, and the job ended with 1.

**Cause.** That `open` waits for the resume, and the script waited for the exit. It resumed only a job whose processes had all finished.

**Fix.** The control leader notes such an open, and `job list` shows `has_blocked_open`. The script then resumes the job and its children, and
suspends them again after 10 s. That suspension waits for the handle, or is abandoned and retried.

**Rejected, by reasoning.** Resuming, or delaying the suspension, for every finished worker: other processes would finish just before the time limit
and be killed, although most such workers open nothing. Admitting the open: a suspended job would change its space.

**Cost.** One field in wire 8, and one more restart of the workers in that case. With under 45 s left, and after a suspension by an operator, the
script does not resume. The worker then waits for `job resume`, or is killed and reported.

**Tests.** `finished_worker_opens_handle_after_suspension` and `finished_child_opens_handle_after_suspension` on a real Slurm, and
`job_list_shows_that_a_finished_worker_waits_for_the_resume`.
