# The hold awaits a handle that an enclosing handle has checkpointed past

Ended in 0.7.0: see [The replay barrier replaces the hold](../replay-barrier.md). The rest describes the releases before that.

**Open.** Found by a model that tested recovery and further handles, and did not write them.

**How it shows.** A further handle runs a task on another handle, saves a durable checkpoint after it, and finishes. The job is suspended and resumed.
The unchanged program does not open the handle of the task again, and the hold waits 30 s for it. That timeout restarts at each crash and each change
of the control leader, so the fault campaign stalled twice for over 70 s.

**Cause.** `list_replayed_handles` compares each `finish` with the commits of the own process and of the unfinished handles. It ignores the commits of
retained handles.

**A fix was undone.** It counted the commits of older retained handles too. A model that tested it, and did not write it, showed that such a handle can be
that of another thread. A changed program then wrote before it diverged, and neither version could continue. That is worse than a delay, and the control
shard sees the same commands in both cases (`hold_awaits_a_handle_before_the_checkpoint_of_an_older_finished_one`).

Without the checkpoint of the enclosing handle, the successor replays the task and the hold ends.

**Test.** `tools/known_issues/hold_awaits_enclosed_handle.py`, which is expected to fail.
