# A timestamp in a restart file hid a crash loop

**Found by** a model that tested the native clients, and did not write them.

**How it showed.** A Fortran model saved a restart file at the top of its loop, with the creation time in the header. One step always failed, and the model was restarted without end.

**Cause.** After an initialization of 3 s, a checkpoint was due before the first step. Its new digest counted as progress, and reset the failures at each restart.

**Fix.** The first two checkpoints of an incarnation reset the failures after at most 10 crashes. A new call, a later checkpoint or `job resume` renews that
allowance, and kills do not use it. It is two because a restored peer checkpoint takes the first counter.

| Rejected, by reasoning | Why |
|---|---|
| A first checkpoint is never progress | A program without calls may really advance by one checkpoint in each incarnation, and an existing test requires that it survives 8 such crashes. |
| A bound on all failures at one frontier | A program without calls has one frontier for its whole life. |
| No checkpoint is due at the first question after a restore | A program that asks after a long step would lose that step, and one that always saves at its start would still loop. |

**Cost.** One field in control format 7. Such a job fails only after 15 crashes instead of 5. A program without calls that keeps crashing after one or two
real checkpoints now fails its job too, and `job resume` continues it.

**Three checkpoints** in each incarnation still hid the loop. Any fixed number has that gap, so the number is now relative: a checkpoint is early if the incarnation before
its own has saved as many. A deterministic loop repeats its count. Crashes at random times give ten counts in a row that do not rise with a probability of about 1/11!.
The count is that of the checkpoint that was restored last, so no field was added. A bound at the highest count so far was rejected, by reasoning: records become rare
in a long run, so a healthy job would fail.

**Limit.** A loop whose count of checkpoints varies still looks like a program that advances. One without calls that advances, but always crashes after equally many checkpoints, fails its job.

**Tests.** `equally_many_checkpoints_in_each_incarnation_hide_only_10_crashes` and `equally_many_checkpoints_of_several_streams_hide_only_10_crashes`.
