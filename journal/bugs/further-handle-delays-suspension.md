# A further handle without checkpoints delays every suspension

**Found by** a model that tested the fix for [further handles](further-handles-without-owner.md), and did not write the code.

**How it showed.** A worker put progress tuples through a second handle that has no state. `job suspend` took 60 s instead of 2 s.
That fix caused this.

**Cause.** A suspension awaited every further handle until it had saved a checkpoint or was idle, and this one does neither.

**Fix.** A renewal says whether the handle has restored or saved a checkpoint, or has asked whether one is due. One that has done none of
these is awaited for only 2 s after the last progress of the suspension, provided that the worker's own process has a checkpoint. Without
that condition, a thread of a worker whose main thread only joins would lose its first checkpoint whenever its first step is long.

**Cost.** Wire version 6. The script now suspends in 4 s. A handle that has yet to ask for the first time, beside an owner with
checkpoints, is stopped without one, and replays from its start.

**Test.** `suspension_does_not_wait_for_a_busy_handle_without_checkpoints`.
