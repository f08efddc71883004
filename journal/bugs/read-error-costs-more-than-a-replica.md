# One I/O error hung a shard or stopped a server

**Found by** two models that tested storage and its environment, and wrote neither.

| How it showed | Cause | Fix |
|---|---|---|
| A leader that could not read a committed entry kept its shards silent for good. | Only a wrong checksum was a fault. Other errors were retried without limit. | After three failed reads a replica with peers stops. It is reopened, and replaced if it fails again. |
| One bad sector in a snapshot kept a server from starting. | Recovery took every read error for a failure of the whole log. | The log opens without that replica; see below. |
| An interrupted `fallocate` stopped two servers. | `EINTR` was passed on as a failure of the disk. | The call is repeated, for segments and for the ballast. |

Retiring the replica after a failed read was rejected. A shared file system fails for all replicas at once, and a
retirement is final, while a stopped replica keeps its files until a majority has removed it.

**Failed attempt.** Recovery took a file that twice read with `EIO` for corrupt, which is the retirement that was rejected
above. A model that tested the fix started three servers during a read outage of 5 s. Each retired its replicas, and the
shards were lost for good although no byte was damaged. The change was undone.

**Fix of the start.** A replica whose snapshot or earlier segment cannot be read is *unreadable*: a retirement without the tombstone.
Each manifest repeats its entry unchanged, all files stay pinned, and a job reads them again. If that succeeds, the replica starts.
If the others remove it first, its files are freed. It differs from a retired replica because it may vote again:

- It syncs the marks that rebooted peers announce. A retired replica counts as informed without that, and silence would block every
  shard after a power loss, which is when a bad sector is most often found.
- Its log does not become trusted, and its server writes no stop record, or an old copy that became readable would skip its verification.

The first version reported it as failed at once. In 7 of 450 seeds the simulator then saw an intact replica given up for one injected
error. It is now reported after two more failed reads, about 3 s.

**Rejected.** Giving up the whole store once each of its shards has another leader, as for an old copy. The status is seconds old, so two
servers of one shard could both do so in one outage.

**Cost.** While a replica is unreadable, its log frees no file from before the start.

**The last segment.** A bad sector there hides the manifest, and maybe a vote of any replica of that log, so the server exited at each start
until an operator emptied its directory. It now does what was rejected above, but not before it has retried for 15 s. That is longer than the
status shows a stopped server as up, and every other server of its shards must be up. So of two that fail together, at least one sees the other as
down. Until then it opens its logs again every 10 s, and serves once the error ends.

A model that tested this fix found that it left a cluster degraded for good on disks that were 60% full. The retired store stays until all its replicas
are rebuilt, so the new one did not fit, and the old one, readable again, was never opened. The server now keeps retrying unless twice the size of its store is free
(`server_without_room_for_a_second_store_keeps_its_unreadable_one`). A user quota counts only if `--disk-quota` states it. Deleting each log of the old store
once it is rebuilt would lower that need, and was not tried.

That costs the rebuild of the whole store for one sector, or for an outage of 15 s on one server. The only seed finds no other server while it
retries, unless it has a rendezvous directory, and then still needs the empty directory. A server that had already waited or served in the same process ignores
SIGTERM during these retries. The tests are `server_with_an_unreadable_last_segment_is_rebuilt` and `majority_with_unreadable_last_segments_keeps_its_stores`.

**Tests.** `replica_that_cannot_read_its_committed_entries_is_replaced`,
`unreadable_replica_keeps_its_files_and_returns_when_they_are_readable`, `removal_of_an_unreadable_replica_frees_its_files`,
`read_error_in_the_last_segment_or_of_a_sole_replica_fails_the_open_and_retires_no_replica`,
`unreadable_snapshots_of_different_shards_on_every_node_cost_only_those_replicas`,
`read_outage_of_a_majority_loses_nothing_and_ends_without_a_restart` and `old_disk_that_becomes_readable_is_still_verified`. Three real
servers that started in a read outage of 12 s, with and without markers, were healthy 3 to 4 s after its end.
The interrupted call has no test in the suites; it was checked with `strace -e inject`.
