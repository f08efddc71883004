# Equal ranks formed arbitrary groups

**Found by** a model that tested groups and collectives, and did not write them.

**How it showed.** Eight workers gave `Group("member", rank % 4, 4)`, without the index of their ensemble member in the name. In 9 of 18
jobs, groups such as ranks 0, 1, 6 and 3 formed, and the job exited with 0 and mixed results.

**Cause.** A group forms as soon as each rank has one request, and other processes could then form a second group of that name. A conflict
was reported only if two equal ranks happened to wait together, and the restart after it tried again.

**Fix.** A job stores, for each name that has formed, its newest process id at that time. A process up to that id which is no member gets
the conflict, for good. Later processes may reuse the name, as generations of spawned workers do.

In 0.3.0 that did not apply outside a job or to a name that starts with `/`, where a second group still formed without an error. Since control format 5,
the space stores those names under the same rule.

**Cost.** One entry in the space for each such name, until the space is deleted. Two jobs that are submitted together can no longer use one `/` name
one after the other.

**What remains.** The first group has formed by chance before the error appears, so its logged results are mixed, and the corrected
program needs a new job. No rule can prevent that. Take two programs in which ranks 0 to 3 form a group while process 4 computes for an hour. In one,
process 4 then takes the group's result, and in the other it gives rank 0. Until then the servers see the same requests, so a formation that waits for
process 4 deadlocks the first program, and one that does not wait returns results in the second. A grace period would delay every correct subgroup, and
only move the boundary; it was not built.

**Test.** `formations::processes_with_the_ranks_of_a_formed_group_get_a_conflict` in the control service.
`equal_ranks_form_arbitrary_groups.py` shows what remains, and is expected to
fail.

**Closed** by [member lists](../member-lists.md). The test is `test_groups_with_one_name_have_only_their_listed_members`.
