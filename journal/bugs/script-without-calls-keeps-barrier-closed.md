# After a resume, one script without calls cost all workers their checkpoints

**Found by** a model that tested unmodified models, and did not write the code.

**How it showed.** A member lost its machine 15 s after a resume, and restarted from step 8 instead of 38. Another script was running a long model.

**Cause.** `exec` called `complete_restore` only at the first call of its script, so the replay barrier stayed closed for as long as the model ran.

**Fix.** `exec` also calls it once the script has run for 5 s. That decides no result: a stream with logged calls is still verified only by repeating them.

**Rejected, by reasoning.** Calling it at the start. A script with a typo would then open the barrier, and its elastic group would retire members instead of failing the job.

**Cost.** If a changed model rejects its restart files after more than 5 s, other workers may already have continued with the changed program. That was already so for a
script whose first call precedes its model. The failing worker keeps its checkpoint, since only its own next one frees that.

**Tests.** `test_resumed_job_keeps_checkpoints_beside_a_script_without_calls`, `test_marked_set_beside_a_script_without_calls_survives_a_lost_machine` and
`test_script_that_fails_at_its_start_keeps_the_barrier_closed`.
