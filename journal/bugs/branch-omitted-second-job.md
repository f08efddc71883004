# A branch copied the processes of a second job, but not that job

**Found by** a model that tested the operator's tools, as a lead. The test below reproduces the acceptance on real processes.

**How it showed.** `job branch` accepted a space with two suspended jobs. The new space had one job, so nothing would run the processes of the other.

**Cause.** The command copies a whole space and one job, and refused another job only while it ran.

**Fix.** It refuses unless every other job of the space has finished or is cancelled.

**Cost.** A space that two jobs share cannot be branched.

**Test.** `branch_is_refused_while_its_space_has_another_job_that_has_not_ended`.
