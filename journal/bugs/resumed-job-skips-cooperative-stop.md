# A resumed job skipped its cooperative stop

**Found by** a model that tested the native clients, and did not write them.

**How it showed.** A model asked `is_suspend_requested` every 12 s. It was suspended, resumed, and suspended again before it had asked. `job suspend` exited with 0
at its next ordinary checkpoint, and `job branch` was refused.

**Cause.** Each stop of the job forgot that the process had asked, because its program may change.

**Fix.** From control format 7, the process keeps that fact across a stop, and a branch copies it. It is forgotten when a suspension with a timeout above 0 gives up on
the process, and that has not asked since the resume.

**Rejected, by reasoning.** Forgetting it at a change of the command would keep the bug for a new argument. Never forgetting it would delay each suspension of a program that no longer asks.

**Cost.** The first suspension of such a program waits for its whole timeout.

**Test.** `resumed_program_is_awaited_for_its_suspend_until_a_suspension_times_out` fails without the fix.
