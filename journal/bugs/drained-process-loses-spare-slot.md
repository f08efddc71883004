# A drained process lost its spare slot at the next suspension

**Found by** a model that tested the operator's tools, and did not write them.

**How it showed.** A drain moved a worker to a spare slot. After `job suspend` and `job resume` its process waited for a slot, although that one was free.

**Cause.** Only a displaced process may use a spare slot. The loss of a machine set that mark, and a move from a live agent did not.

**Fix.** From control format 5, every move sets it.

**Cost.** None measured.

**Test.** `drained_process_regains_its_spare_slot_after_a_suspension` has 8 assignments instead of 9 without the fix.
