# A changed program that failed in a hold closed a handle to the old program

**Found by** a model that tested the operator's tools, and did not write them.

**How it showed.** The old program opens and finishes the handle `setup` at each start. A changed one did so twice by mistake, and failed in the hold. The old program
continued, but after its next checkpoint and crash it got `AlreadyFinished`, and no resume helped.

**Cause.** The second open marked the handle as one that [the program expects to be refused](finished-handle-blocks-successor.md). The next resume reverted the rest of that hold, but not this mark.

**Fix.** A hold lists the marks that were first set in it, and a resume before its end clears them. Logs of formats before 6 apply as they did.

**Rejected, by reasoning.** Setting no mark in a hold would forget the refusal of a changed program that passes it. Clearing the mark whenever a successor replays the handle would
lose it if that successor crashes before it repeats the refused open.

**Cost.** One field in control format 6.

**Test.** `stop_within_a_hold_reverts_only_the_refusals_of_that_hold`.
