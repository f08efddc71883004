# After the loss of all connections, a write waits for the shards of the last call

**Found by** the model that wrote [the check for restores](restore-check-had-gaps.md), as its cost.

**How it shows.** A handle loses every connection. Its next write, to a healthy shard, waits until each shard of its last call answers, and [the control shard](handle-adopts-reused-ids.md) if the server of the write has restarted. It was shown with a
scripted session.

**Cause.** To a handle, a broken network, a restart of the servers and a restore look the same. Only the shards of the last call can show that it is still there.

**Open.** No fix was built. Sending the write anyway would trade this wait for lost data. An id of each run of a server, in its handshake, would verify a new
connection to a server that has run all the time. That changes the handshake and the inputs of every endpoint, and the wait would remain after a restart of all servers.
The uptime of a server is no substitute: a cluster that was restored beside the original can be older than the last check.

**Test.** `write_after_the_loss_of_all_connections_does_not_wait_for_the_shard_of_the_last_call`, expected to fail.
