# `status` gave no remedy for a server that was declared lost and had returned

**Found by** a model that tested the tools of an operator, and did not write them.

**How it showed.** After `declare-lost` in a cluster of three, `status` still advised a restart or that command. After the restart the control shard stayed at two replicas, and nothing named `node activate`.
The previous store of a running server got the same advice.

**Cause.** The remedy ignored the state of the server, and its successor.

**Fix.** It depends on both. A lost server that no shard needs is still no problem.

**Tests.** `remedy_for_a_server_follows_its_state` and `test_printed_command_restores_a_running_server_that_is_declared_lost`.
