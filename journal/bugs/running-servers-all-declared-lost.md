# `node declare-lost` accepted every running server

**Found by** a model that read the command. Another reproduced it with real servers.

**How it showed.** All three servers of a cluster were declared lost, one after the other, and `status` said `healthy`. No replica
waits for a lost store, so after a reboot none would have had its disk verified. No loss was provoked.

**Cause.** The [check for a remaining majority](declare-lost-guards.md) was skipped for a running server, and counted running servers that were
already declared lost.

**Fix.** It applies to every server, and counts none that is declared lost.

**Failed attempt.** A model that tested the fix declared a running server lost while another was rebuilding its damaged replicas in place. Those counted,
since their server was up, and the leader proved nothing, since the declared server was in its majority. The current voters must now be a majority without every
running server that is lost (`replica_that_is_rebuilt_in_place_is_no_part_of_the_majority_without_a_running_store`). A server that crashed a second ago still counts.

**Cost.** A running server with the only replica of a shard can no longer be declared lost; `node drain` empties it.

**Later.** The command made the check, so two commands at the same instant could both pass. The control leader makes it now, while no other change of
the cluster is unapplied (`of_two_concurrent_declarations_that_would_end_a_majority_one_is_refused`).

**Test.** `servers_that_are_declared_lost_while_they_run_are_no_part_of_a_majority`.

**A regression of the second fix,** found by another model: it subtracted the declared server from the number of current voters even if that server was cut
off, and so not among them. The status now lists those voters, and the test has that case.
