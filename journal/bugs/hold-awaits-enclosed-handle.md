# The hold awaits a handle that an enclosing handle has checkpointed past

**Found by** a model that tested recovery and further handles, and did not write them.

**How it shows.** A further handle runs a task on another handle, saves a durable checkpoint after it, and finishes. The job is suspended and resumed.
The unchanged program does not open the handle of the task again, and the hold waits 30 s for it. That timeout restarts at each crash and each change
of the control leader, so the tester's fault campaign stalled twice for over 70 s.

**Cause.** `list_replayed_handles` compares each `finish` with the commits of the own process and of the unfinished handles. It ignores the commits of
retained handles.

**Fix.** The commits of older retained handles count too. Counting those of all retained handles would be wrong: in a sequence of phases, the
checkpoint of a later one skips no earlier one.

**Test.** `hold_does_not_await_a_handle_before_the_checkpoint_of_an_older_finished_one`. The tester's job ends 1 s after the resume.

**Cost.** If the enclosing checkpoint was saved before the task and committed after it, the hold awaits the task only once it is open again, as it
already did for such a checkpoint of the own process.
