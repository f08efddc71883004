# The first of two declarations of loss fails

**Found by** a model that tested the operator's tools, and did not write them.

**How it shows.** Six servers in three racks are stopped cleanly and rebooted, and the two of one rack do not return. The first `node declare-lost`
fails after 20 s with `shard control-0 did not answer`, and does not name the second server. The second declaration succeeds and the cluster serves,
but the first server is still `active`.

**Cause.** After it has told the servers, `try_declare_loss` needs the status of the control shard, whose five replicas still wait for the second
server.

**Fix.** If a control replica knows a majority, but still waits for another stopped store after 5 s, the command names that store and exits with 0. Each
server lists the declarations that it has accepted since the control shard last answered it. The next command records those too, with the same check of the
majorities, unless their stores run again.

**Rejected.** Servers that record the loss by themselves would skip that check.

**Cost.** The list is in memory. If the second server returns instead, or the others restart, the first declaration must be repeated, as the message says.
Until then the first server is only down.

**Test.** `two_servers_for_which_the_control_shard_waits_are_declared_lost_in_turn`.
