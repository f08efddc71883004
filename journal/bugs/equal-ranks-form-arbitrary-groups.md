# Equal ranks formed arbitrary groups

**Found by** a model that tested groups and collectives, and did not write them.

**How it showed.** Eight workers gave `Group("member", rank % 4, 4)`, without the index of their ensemble member in the name. In 9 of 18
jobs, groups such as ranks 0, 1, 6 and 3 formed, and the job exited with 0 and mixed results.

**Cause.** A group forms as soon as each rank has one request, and other processes could then form a second group of that name. A conflict
was reported only if two equal ranks happened to wait together, and the restart after it tried again.

**Fix.** A job stores, for each name that has formed, its newest process id at that time. A process up to that id which is no member gets
the conflict, for good. Later processes may reuse the name, as generations of spawned workers do.

**What remains.** The first group has formed by chance before the error appears, so its logged results are mixed, and the corrected
program needs a new job. To prevent that, a formation would have to wait for every process of the job, including those that never join.
Outside a job, and for a name that starts with `/`, nothing shows which processes belong together.

**Test.** `formations::processes_of_a_job_with_the_ranks_of_a_formed_group_get_a_conflict` in the control service.
[`equal_ranks_form_arbitrary_groups.py`](../../tools/known_issues/equal_ranks_form_arbitrary_groups.py) shows what remains, and is expected to
fail.
