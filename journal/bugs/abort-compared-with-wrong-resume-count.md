# An aborted collective was repeated, or its error was, at the wrong time

**Found by** a model that tested groups and collectives, and did not write them.

**How it showed.** Two jobs shared a group, and one had been resumed once before a mismatch. The other did not fail: it logged the wrong
call again, and its correction diverged. Also, `process replay` of a corrected program printed the old error.

**Cause.** A member repeats the error of an abort until its job has been resumed, and compares resume counts for that. The members agreed
on the highest count of all, although counts of different jobs are unrelated. A read-only replay used the same rule, although it tests the
program of the next resume.

**Fix.** The members agree on one count for each job, and a read-only replay always skips the aborted attempt.

**Tests.** `test_jobs_with_different_resume_counts_continue_after_a_shared_abort` and
`test_replay_of_a_corrected_program_skips_the_aborted_collective`.
