# New processes extended a suspension without end

**Found by** two models, which tested the operator's tools and the servers, and did not write them. 0.3.0 has it too.

**How it showed.** Eight workers opened a further handle, or spawned a child, for each task of under a second. `job suspend --timeout 5s` had not
returned after 60 s, and the job ran on. Under Slurm, the time limit would have ended it instead.

**Cause.** Each open joins the awaited set, and each decrease of its size counted as progress, which extends the timeout. So did each flush of a new process.

**Fix.** After the timeout, only the processes that were awaited then can make progress. The leader decides that, so no stored log applies differently.

**Rejected.** Counting only a new minimum of the size: the flushes of new handles would still extend the suspension.

**Cost.** A process that opens after the timeout may lose its flush, and replays more. Such a job still needs its whole timeout to suspend:
the testers' jobs took 7.9 and 10.9 s with a timeout of 5 s, and 13 s with one of 10 s.

**Test.** `handles_that_open_and_finish_do_not_extend_a_suspension`.

**Still open**, found by a model that tested this fix, and did not write it. Both occurred before it too, and no fix was tried:

- A cooperative worker stays awaited after its commit, so each of its later flushes extends the timeout. With a waited checkpoint at each step, a timeout of 10 s
  had not ended the suspension after 60 s (`cooperative_flushes_extend_suspension`).
- Before the timeout, each `finish` restarts the 2 s after which a handle without checkpoints is ignored, so the suspension takes its whole timeout
  (`task_handles_use_whole_timeout`).
