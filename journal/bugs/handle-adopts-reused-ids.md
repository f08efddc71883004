# A handle acted as another process after a restore

**Found by** a model that tested backups, and did not write the check for restores. The model that fixed old copies reproduced it independently.

**How it showed.** A handle was opened after a backup, and ran on while all servers were restored. The next process got the same process id, space id
and incarnation. The old handle then took a tuple of that other space, which the new process also got, and its put went to the wrong space.

**Cause.** A handle without a call trusted every new connection. One with a call accepted any row with at least its sequence and incarnation.
Both assumed that ids identify a process, but a restored cluster issues them again.

**Fix.** Unless a verified connection still answers, the check ends with the control shard, which must have the random token of the open, or a later
incarnation. That includes a handle without a call. The control shard is asked after the tuple shards, so the loss of a rack does not send every worker to it.

The request names the process by id. By name, a deleted space and a restore both give "no such process". That also explains simulator seed 3000700329, in
which a worker of a deleted space got that refusal instead of `AlreadyFinished`.

**A gap of the first fix,** found by a model that tested it: the request had only the id. Once the process that reused the id had finished, the answer was
`Finished`, and the `finish` of the old handle returned success. The request now has the name and the space too.

**A regression,** found by the same model: a handle connects only to the servers that it uses, so the loss of the control majority took all connections
of 1 to 7 of 40 handles. Their puts to healthy shards then waited, against P5. The server of the write is now also asked for its uptime. If it has run
since before the last verification of the handle, no restore lies between. That trusts the monotonic clock of the client, which stops while its machine sleeps.

**Rejected.** Comparing the call hash of the row. Two processes of one program can make equal calls.

**Cost.** After the loss of all its connections, a handle waits for the control shard before it writes to a server that has restarted since its last verification. The first call to each further server
waits for one ping, as later calls already did. The wire protocol has two new requests.

**Tests.** `other_process_with_the_same_ids_and_calls_is_detected`,
`write_needs_no_control_shard_if_its_server_is_older_than_the_open`,
`session_is_not_described_as_the_finished_process_that_has_reused_its_id`.
