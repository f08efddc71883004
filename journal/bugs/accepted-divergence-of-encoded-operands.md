# `--accept-divergence` admitted other ints and shapes in collectives

**Found by** two models, independently, that tested collectives and the commands of an operator, and did not write them.

**How it showed.** After `job resume --accept-divergence`, each rank passed 8 to `allgather` and got `[4, 4]`. The job exited with 0.

**Cause.** `allgather`, `minloc` and `maxloc` encode their operands in a field of bytes, and an accepted divergence may change any bytes.

**Fix.** Their messages carry a digest of what must not change, in an int field that used to be padding.

**What remains.** Processes that an earlier release created keep the messages of their logs, and so lack this check.

**Test.** `test_accepted_divergence_covers_no_other_int_or_shape_of_an_operand`.

**Closed** for those processes by [a refusal](../old-spaces.md).
