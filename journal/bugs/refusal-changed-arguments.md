# More refused C and Fortran calls had effects

**Found by** a model that tested the C and Fortran clients, and did not write them.

**How it showed.** A refused `wait` of one of several streams dropped the added variables, so the next checkpoint lacked them. A mistyped read freed its array, and the next read gave that
other bounds. `tuplelog_minloc` with a real `rank` returned a `stat` of 0 without setting it.

**Cause.** The [earlier fix](refused-native-call-had-effects.md) listed the refusals of a checkpoint, and was wrong that the list was complete. Results were `intent(out)`, or were freed before their
replacement existed. `minloc` copied its value after the rank had failed, which reset `stat`.

**Fix.** The builder gets its variables back after any invalid argument, so there is no list. A refused variable keeps the value that it would have replaced. The three routines that copy a result
leave it alone after a refusal or a change of membership, and an array is replaced only by a complete copy. `minloc` checks `rank` first.

**Cost.** An array whose shape changes is freed after the copy, not before it.

**Test.** `no_refusal_changes_an_argument_or_drops_a_variable` makes 54 calls in an exchange and on a read-only handle. It is in `bindings/c/tests/installed/fortran_arguments.rs`, with the tests of the other two.
