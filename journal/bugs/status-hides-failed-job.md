# `status` reported a healthy cluster beside a failed job

**Found by** a model that read the code of the commands, and did not write it.

**How it showed.** With 2,000 processes behind a link of 400 kbit/s, their listing timed out, and `status` showed no job and no problem.

**Cause.** The error of the listing was dropped.

**Fix.** It is a problem, so the cluster is not reported as healthy.

**Test.** `test_failed_job_is_not_hidden_by_a_listing_that_times_out`.
