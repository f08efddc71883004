# A vector from Fortran did not match itself in Python

Found by a model that tested the C and Fortran clients, and did not write them.

**How it showed.** Fortran put a tuple with an array of rank 1. Python read it, and `try_take` of that very tuple returned
`None`. No Python template with an array could match it.

**Cause.** A match key includes the order of an array. Fortran labels every array column-major. A NumPy vector has both
orders, so Python labels it row-major. Empty arrays and shapes such as `(n, 1)` differed in the same way.

**Fix.** The key of an array whose two orders are the same bytes is that of the row-major one. The tuple keeps its label.

Keys are stored with the tuples, choose their shards, and are hashed into the logs. So the rule belongs to the space:
`Space::ignores_vector_order` is true for a space that control format 4 creates. A branch is a new space whose tuples are
put again, so it has the new rule.

**Options that were rejected.** Another label in the Fortran client, or a new rule for all spaces, changes the calls of a
replay and hides the stored tuples from their templates. A rule for each process, as for the hashes of format 2, lets two
processes of one space disagree. Marking the arrays that Python returns fixes only a template that was read before.

**Cost.** One field in control format 4. A space of an earlier release keeps the false "no match".

**Test.** `array_matches_in_the_other_order_only_if_both_orders_are_the_same` in
`crates/tuplelog-cli/tests/client_calls.rs`.
