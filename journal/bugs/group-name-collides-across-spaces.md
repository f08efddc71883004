# One group name in two spaces fails a job

**Found by** a model that tested the fix for [equal ranks](equal-ranks-form-arbitrary-groups.md), and did not write it.

**How it showed.** The workers of one job have further handles in two spaces, and each set forms a group of the same name. The second
gets "other processes have formed the group" in every incarnation, and the job fails. 0.3.0 does so too.

**Cause.** A job stores its formed groups by name, without the space.

**Fix.** From control format 5 on, a job stores them by space and name. The names that an earlier format stored still count in every space.

**Cost.** One more stored field for each job.

**Test.** `handles_of_one_job_form_a_group_of_one_name_in_each_space` in the control state.
