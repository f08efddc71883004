# A branch shared a further handle with its original, and forgot a failure

**Found by** two models that tested the operator's tools, and did not write them.

**How it showed.**

- A worker had a further handle in another space. The branch opened the same process there and continued its log, so the original later
  exited with 0 and a wrong sum.
- A worker had finished its process, and was still writing its results or had failed while it did. The original exited with 1, and the branch with 0.

**Cause.** `job branch` copies one space, and a finished process only as a name. Nothing checked that this was the whole state of the job.

**Fix.** The command refuses such a job before it reserves the new space: an unfinished further handle in another space, a worker that runs
after its `finish`, or a failure after `finish`.

**Rejected.** Copying the other space too. Its name is in the program, so the copy would still open the original.

**Cost.** Such a job cannot be branched. A program that first opens another space after the branch shares it, as it shares files.

**Tests.** `branch_is_refused_while_a_further_handle_is_in_another_space` and
`branch_is_refused_unless_the_workers_of_finished_processes_have_succeeded` fail without the fix.
