# The first of two declarations of loss fails

**Open.** Found by a model that tested the operator's tools, and did not write them.

**How it shows.** Six servers in three racks are stopped cleanly and rebooted, and the two of one rack do not return. The first `node declare-lost`
fails after 20 s with `shard control-0 did not answer`, and does not name the second server. The second declaration succeeds and the cluster serves,
but the first server is still `active`.

**Cause.** After it has told the servers, `try_declare_loss` needs the status of the control shard, whose five replicas still wait for the second
server.

**No fix was tried.** The manual no longer says that the command needs no control shard.

**Test.** `tools/known_issues/first_of_two_declarations_fails.py`, which is expected to fail.
