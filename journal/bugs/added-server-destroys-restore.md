# A server that was added after a backup destroyed the restored cluster

**Found by** a model that tested the operator's tools, and did not write them.

**How it showed.** Three servers were restored in place, and acknowledged 100 puts. Then a fourth, which had been added after the backup,
started again. Five shards stopped for good. With two such servers, the cluster returned to the state before the restore, without the 100 puts.

**Cause.** The added server has marks of the history that the restore abandoned. To a restored replica they prove that its own disk is old.

**Fix.** Each replica stores the version of the placement that created it. In one history, the current placement is that one or a later one. So before
its replicas send anything, a starting server asks the control shard, and exits if a placement is older, or has that version and lacks the
store. It keeps its data, so the restore can still be undone. It starts without an answer once a running control replica lists it, or if none runs, or after 10 s.

| Rejected | Why |
|---|---|
| Refusing every store that the control shard does not know | It forgets replaced and removed stores, which may return. |
| Giving the server a new store | If the restore was a mistake, that deletes the only current copy. |
| Ignoring the evidence of a store that is no member | A replica that lags, or is really old, must believe members that it does not know. And the restored cluster would soon place the same replica id on that store. |
| Always waiting for the control shard | It may need this server. |

**Cost.** One request to each server and one status at a start. While the control shard is down, a silent machine delays a start by 1 to 2 s, and
control replicas that all lag behind the registration of the server delay it by 10 s.

**Still open.** The added server passes if it starts while the restored servers are down, or has run all the time. It also passes if the restored cluster has
meanwhile changed the placement of each of its shards more often. To the replicas, a restore without markers is a reboot, so closing this takes a
command that names the new history. The manual now says to empty such a server.

**Tests.** `server_that_was_added_after_a_backup_is_refused_by_the_restored_cluster`.
[`added_server_starts_before_restored_cluster.py`](../../tools/known_issues/added_server_starts_before_restored_cluster.py) shows the open part, and is expected to fail.
