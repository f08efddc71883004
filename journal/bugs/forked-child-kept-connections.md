# The child of a fork kept the take of its dead parent waiting

**Found by** a model that tested the Python client, and did not write it.

**How it showed.** A consumer started a `ProcessPoolExecutor`, and was killed in `take`. A task that was put 75 s later went to the dead process.
So did puts after `close()` during an exchange.

**Cause.** A server withdraws a take when its connection ends or misses its keepalives. The child had copies of the sockets, and its kernel
answered. Closing a handle withdrew only a call that had failed, and left an exchange to the end of the connection.

**Fix.** The transport records the descriptor and the inode of each socket that it dials, while forks are deferred. The child of a fork replaces
those that are still open by an unconnected socket. The inode makes a removal at each close unnecessary. Closing a handle fails its
exchange, and waits for the withdrawal. Both hold for every language.

**Rejected.** `shutdown` in the child would end the connection of the parent too. A plain `close` would let an inherited object close
an unrelated file later. Linux has no `O_CLOFORK`.

**Cost.** One `fstat` for each connection attempt, and one in the child for each recorded descriptor; not measured.

**Tests.** `test_child_of_a_fork_does_not_keep_the_connections_of_its_parent` and `test_exchange_of_a_closed_handle_is_withdrawn` in
`bindings/python/tests/test_blocking.py`.
