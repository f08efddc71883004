# `minloc` and `maxloc` told 0.0 from -0.0

**Found by** a model that tested the collectives from Python, and did not write them.

**How it showed.** `minloc` of (0.0, -0.0, 0.0) gave rank 1. The manual promises the lowest rank that has the value, as NumPy and MPI give.

**Cause.** `min` and `max` order the zeros by their sign, so that their bits do not depend on the order of the operands. `minloc` took the
rank of the operand whose bytes had won.

**Fix.** Two zeros tie, and the lower rank wins with its own sign. `allreduce` is unchanged.

**Cost.** Only version 3 of the collectives has the fix. A process that a release up to 9b88d96 started keeps the old ranks until it finishes: its log holds
calls that depend on them, and all members must agree.

**Test.** `zeros_of_both_signs_tie_from_version_3_on` in `crates/tuplelog/src/collectives/tests.rs`.
