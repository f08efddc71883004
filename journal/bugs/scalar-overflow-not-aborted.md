# A collective whose result overflowed a Fortran scalar was not aborted

Found by a model that tested the clients, and did not write them.

**How it showed.** The sum of two default integers exceeded 32 bits, and both members stopped. The program was corrected to
sum reals, and its resume diverged. With arrays of one element, the collective was aborted and the resume worked.

**Cause.** A member declared only the type of its variable, and an int has 64 bits. The range was checked after the
collective had completed. The same held for a `real(real32)`, and for a short `character` in a broadcast.

**Fix.** A layout can have a range. If any member has declared a layout, and the result is a string or a number beyond 32
bits, the members agree in a second round on whether all can store it, and otherwise abort.

**Options that were rejected.** The range could travel in the first round, with the type. But a program that is corrected
to `integer(int64)` would then send other messages in all the earlier collectives of its replay, and diverge. A check by
each member alone would let one with a wide variable complete what another aborts.

**Cost.** That second round, for such results in groups with a Fortran member. Groups of versions 1 and 2 are unchanged.

**Test.** `scalar_that_overflows_the_variable_of_one_member_is_aborted_by_every_member` in
`crates/tuplelog/src/collectives/tests.rs`.
