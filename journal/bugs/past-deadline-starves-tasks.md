# A loop over a past deadline starves the other tasks of its thread

**Found by** a model that read `DescriptorTimer`, and did not write it. It was not seen in a run, and is in no release.

**Cause.** `sleep_until` returned at once for a past deadline, and did not spend the budget of its task as a sleep of tokio does. The checkpoint store of an agent loops over it, on the thread that also serves its workers.
So a timeout that stayed due would have stopped that store, where 0.11.0 only used a core. No such timeout is known.

**Fix.** The sleep spends that budget, so its task yields after 128 of them.

**Test.** `loop_over_a_past_deadline_lets_other_tasks_run`.
