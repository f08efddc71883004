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

**Limit.** A program that saves three different checkpoints in each incarnation, without advancing, looks like one that advances.

**Built and reverted.** A checkpoint was no progress after 10 crashes if the incarnation before its own had saved as many, since a deterministic loop repeats its count. So does a
program that advances, and dies of a leak after equally many steps, as a model that read the change pointed out. If it has several streams or makes no calls, its job then failed.

**Test.** `first_checkpoint_of_each_incarnation_hides_only_10_crashes`.
