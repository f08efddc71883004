# A reinstalled or restored server founded a second cluster

**Found by** a model that tested replication, and did not write it. The restored claim was a known limit in
[rollback-markers.md](../rollback-markers.md).

**How it showed.** The rack with the only seed was installed again from the files of `init`. New clients then saw 0 or
200 of 200 tuples in turn, and intact servers deleted replicas. A founder that was restored with its claim did the same.

**Cause.** The token counted once *one* other empty server had answered, and old servers announce themselves to a seed
only every 5 s. A server that answered `Busy` counted as absent. The holder of a claim asked nobody.

**Fix.** A founder needs the answers of as many servers as `initial_server_count`. With seeds it also waits for two
announcement intervals, and for every server that has announced itself in the last 30 s. The holder of a claim asks in the same way, and
drops the claim if any server knows another voter of the control shard.

**Rejected.** A random id of the founding: client files are written before it, so clients would still use both clusters.
A majority of the initial servers: one rack can have most servers and a minority of each shard.

**Failed attempt.** The founder first waited for every store in its address book, which forgets none. A model that tested
the fix ran one server before the founding and then emptied its directory, and the founder waited forever. An announcement
now expires after 30 s. A running server repeats it, so one that is busy or cannot be dialed still prevents a founding.

**A second reader** checked the claim that the rest cannot be detected, and found it false with a rendezvous directory, which survives the
disks. Once the control shard no longer depends on its founder, its servers create `CLUSTER.founded` there, and no server takes the token
while that file exists. A cluster of an earlier release gets the file at its next start.

**What remains.** A cluster without that directory, or one that loses it too, loses the disks of at least `initial_server_count` servers including the first
seed, gets its token back, and has no old server in reach for 10 s. The empty servers then have the files and the messages
of a first start, which has to found a cluster. The manual says to delete the copies of the token.
`reinstalled_servers_found_second_cluster.py` (now deleted) shows it, and is expected to fail.

**Cost.** The first start with seeds takes 10 s longer. Until all initial servers run there is no control shard, so the
count of missing servers is in the server logs and not in `status`.

**Tests.** `two_new_stores_with_a_restored_bootstrap_token_wait_for_the_other_initial_servers` and
`restored_bootstrap_claim_is_dropped_once_the_control_shard_has_other_voters`, and for the expiry
`cluster_is_founded_although_an_announced_server_is_gone`. For the record,
`new_stores_with_a_restored_bootstrap_token_found_no_second_cluster_in_one_rendezvous_directory`.

**Closed:** with seeds there is [no token any more](../backup-and-restore.md#founding), and both waits are deleted.
