# The variables of a refused checkpoint entered the next one

**Found by** a model that tested the native clients, and did not write them.

**How it showed.** A C worker was refused a checkpoint inside the exchange of step 3. After step 6 it added its variable again and saved a checkpoint.
After a kill it restored step 3 at the log position of step 6, and put three results twice.

**Cause.** A refused checkpoint keeps its variables, so that it can be repeated. The second `tuplelog_add_variable` was refused as a duplicate, and
nothing could discard the first value.

**Fix.** A variable replaces one of its name that was added before the last logged call. The old value is removed first, so it is gone even if the
new one does not fit.

**Rejected, by reasoning.** Discarding all variables at a refusal or at a call would store an incomplete checkpoint for a program that adds some during
an exchange and the others after it.

**Cost.** A replacement moves the later variables in memory.

**Test.** `variable_that_is_added_again_after_a_call_replaces_its_value`.
