# A branch or `job delete` removed an elastic group that another job needed

**Found by** a model that tested the operator's commands, and did not write them.

**How it showed.** An elastic job had finished, and an analysis job of the same space was suspended. In its branch, or after the deletion of
the elastic job, `take_from` failed in every incarnation with "the space has no elastic group".

**Cause.** The state of a group is in the record of its job. A branch has the finished names of other jobs, but not their records.

**Fix.** For names without a job, a query infers the group: it exists if all its ranks have finished. That changes no stored state.
`job delete` frees the names too, so it refuses a job with an elastic group while another job of the space has not ended. The servers cannot know
whether that job names a member, so `--force` deletes it anyway.

A tombstone of the group in its space would need no refusal, but a new stored format. Treating a missing group as ended would turn a misspelled
name, or a call just before the submission, into a wrong answer.

**Test.** `test_group_of_an_ended_job_stays_for_another_job_and_its_branch`.
