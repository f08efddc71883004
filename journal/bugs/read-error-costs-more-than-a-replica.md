# One I/O error hung a shard or stopped a server

**Found by** two models that tested storage and its environment, and wrote neither.

| How it showed | Cause | Fix |
|---|---|---|
| A leader that could not read a committed entry kept its shards silent for good. | Only a wrong checksum was a fault. Other errors were retried without limit. | After three failed reads a replica with peers stops. It is reopened, and replaced if it fails again. |
| One bad sector in a snapshot kept a server from starting. | Recovery took every read error for a failure of the whole log. | None; see below. |
| An interrupted `fallocate` stopped two servers. | `EINTR` was passed on as a failure of the disk. | The call is repeated, for segments and for the ballast. |

Retiring the replica after a failed read was rejected. A shared file system fails for all replicas at once, and a
retirement is final, while a stopped replica keeps its files until a majority has removed it.

**Failed attempt.** Recovery took a file that twice read with `EIO` for corrupt, which is the retirement that was rejected
above. A model that tested the fix started three servers during a read outage of 5 s. Each retired its replicas, and the
shards were lost for good although no byte was damaged. The change was undone.

**Still open.** A bad sector in a file that recovery reads makes the server exit at each start, with all its files intact.
While the other servers serve every shard, an operator can start it with an empty directory. A fix has to open the log with
that replica stopped and its files kept, until a majority has replaced it.
[`unreadable_snapshot_stops_server.py`](../../tools/known_issues/unreadable_snapshot_stops_server.py) shows it, and is expected to fail.

**Tests.** `replica_that_cannot_read_its_committed_entries_is_replaced` and `read_error_fails_the_open_and_retires_no_replica`.
The interrupted call has no test in the suites; it was checked with `strace -e inject`.
