# New processes extended a suspension without end

**Found by** two models, which tested the operator's tools and the servers, and did not write them. 0.3.0 has it too.

**How it showed.** Eight workers opened a further handle, or spawned a child, for each task of under a second. `job suspend --timeout 5s` had not
returned after 60 s, and the job ran on. Under Slurm, the time limit would have ended it instead.

**Cause.** Each open joins the awaited set, and each decrease of its size counted as progress, which extends the timeout. So did each flush of a new process.

**Fix.** After the timeout, only the processes that were awaited then can make progress. The leader decides that, so no stored log applies differently.

**Rejected.** Counting only a new minimum of the size: the flushes of new handles would still extend the suspension.

**Cost.** A process that opens after the timeout may lose its flush, and replays more. Such a job still needed its whole timeout to suspend:
the reported jobs took 7.9 and 10.9 s with a timeout of 5 s, and 13 s with one of 10 s.

**Test.** `handles_that_open_and_finish_do_not_extend_a_suspension`.

## Two more causes

**Found by** a model that tested this fix, and did not write it. Both occurred before it too.

**A cooperative worker** stays awaited after its commit, so each of its later flushes extended the timeout. With a waited checkpoint at each step, a timeout
of 10 s had not ended the suspension after 60 s. From the timeout on, only the current flush of a process and one more now count. One alone would cut off a large
`suspend` behind a periodic flush. That job now suspends in 20.3 s. A `suspend` that comes later still may lose its flush, and the process then replays more.
The test is `cooperative_process_extends_a_suspension_by_its_current_flush_and_one_more`.

**Each `finish` of a short further handle** restarted the 2 s after which a handle without checkpoints is ignored, so a suspension took its whole timeout.
The end of such a handle is no longer progress. A handle of under a second may never report whether it uses checkpoints, so one that was created during the
suspension counts as without them until it reports. That job now suspends in 4.3 s instead of 40 s. The cost is the replay of such a new handle. The test is
`handles_without_checkpoints_that_open_and_finish_do_not_delay_a_suspension`.
