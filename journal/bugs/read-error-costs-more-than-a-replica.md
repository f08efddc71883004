# One I/O error hung a shard or stopped a server

**Found by** two models that tested storage and its environment, and wrote neither.

| How it showed | Cause | Fix |
|---|---|---|
| A leader that could not read a committed entry kept its shards silent for good. | Only a wrong checksum was a fault. Other errors were retried without limit. | After three failed reads a replica with peers stops. It is reopened, and replaced if it fails again. |
| One bad sector in a snapshot kept a server from starting. | Recovery took every read error for a failure of the whole log. | A file that twice reads with `EIO` is corrupt, and costs the replicas that need it. |
| An interrupted `fallocate` stopped two servers. | `EINTR` was passed on as a failure of the disk. | The call is repeated, for segments and for the ballast. |

Retiring the replica after a failed read was rejected. A shared file system fails for all replicas at once, and a
retirement is final, while a stopped replica keeps its files until a majority has removed it.

**Cost.** `EIO` in the last segment replaces the whole store, and in another segment every replica with entries in it.

**Tests.** `replica_that_cannot_read_its_committed_entries_is_replaced` and `unreadable_snapshot_retires_only_its_replica`.
The interrupted call has no test in the suites; it was checked with `strace -e inject`.
