# Some commands gave up in an outage, and others never did

Found by a model that tested the operator's tools, and did not write them.

**How it showed.** `run` exited with 1 after SIGTERM in an outage of 25 s, and left its job running. `job attach` and `job logs --follow` did the
same if they started in one. `process export` and `job branch` waited forever for a tuple shard.

**Cause.** `run` and `attach` had two clients, one with a timeout, and used that for one request each. The other two open processes, which have no
deadline by default.

**Fix.** `run` has only the unbounded client, and handles signals while it suspends. The opens get the 20 s of every other request.

**Cost.** A branch fails if a full or unavailable cluster holds up one of its writes for 20 s.

**Tests.** `run_and_attach_wait_through_an_outage_that_outlasts_the_timeout_of_other_commands`,
`export_and_branch_fail_while_a_tuple_shard_is_down`.
