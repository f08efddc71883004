# A scatter `try_read` did not return while processes took their own tuples

**Found by** a model that tested the core, and did not write it.

**How it showed.** 16 processes called `put_and_take_each` with a template that matches their own tuple. A `try_read` with a scatter template for those tuples blocked for
16 to 22 s, although the space never had a match (3 of 3 runs).

**Cause.** The output of such a command listed the tuple as matchable, although the same command had taken it. So the leader failed every confirming probe (R12), and sent hints
for which no attempt could hit.

**Fix.** The output keeps only the tuples that are still live at the end of the command, as it already dropped those that go to a waiter. The state and the formats are unchanged.

**Cost.** One lookup for each live tuple of an exchange.

**Test.** `tuple_that_its_own_call_takes_does_not_fail_a_probe` in `crates/tuplelog-service/src/tuple/tests.rs`.
