# An interrupted copy of a space was exported as if it were whole

**Found by** a model that tested the operator's commands, and did not write them.

**How it showed.** After Ctrl-C during `space upgrade`, `tuple export` of the new space exited with 0, and wrote a quarter to two thirds of the tuples.

**Cause.** Only opens and submissions checked the reservation of a space. Readers look it up by name, with `FindSpace` or `Describe`.

**Fix.** The control shard refuses both for a reserved space, and also its creation and a second copy to it, with the same message. `space delete` finds it in the list of spaces.

**Rejected.** A flag in the description of a space needs a new message, and every reader would have to check it.

**Cost.** The command of 0.9.0 cannot delete an incomplete copy.

**Test.** `every_reader_refuses_an_interrupted_copy_until_it_is_deleted`.
