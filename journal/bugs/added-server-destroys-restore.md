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

## The server starts first

That check passed while the restored servers were down. The second fix is the third rejected option, with an answer to each objection.

- *A replica defers the evidence of a store that it does not know.* It records no response, so it accepts no message of that store. If its disk is
  really old, it cannot be admitted before a peer or a placement has reported the later membership, and then the evidence counts.
- *The control leader does not register the store.* A heartbeat has the placement versions of its sender, from its disk and later from its map. The leader
  applies the same rule to an unknown store, after it has confirmed its leadership, and the server exits.

**Failed attempt.** The first version deferred always. Two existing tests failed: a former sole voter, and a replica whose peers have all been deleted,
have nobody to learn the membership from. They now believe any store. So does a replica that is shown a mark of its present boot, as a resumed snapshot is.

**Regression.** A model that tested this fix replaced a server, restored the other two from copies by mistake, and let the replaced one return. Their successor ran
all the time with 100 puts. Before the fix it had blocked the cluster; now it exited, and a read found none of them. At that moment the disks equal those of
an intended restore. So a replica now defers only if it has
restarted since the restore: it opened with a marker. And a server that has had a map stays up when it
is refused. An added server that runs through an intended restore thus retires the restored replicas as before, and the restore has to be repeated without it. If it was
paused meanwhile, that loses the writes since the restore: a second tester lost a cluster with 100 puts so, in 3 of 3 runs.
The test that expected its exit was wrong, and now expects that.

That correction at first also took a later boot number as proof of a restart, which covered reboots. The second tester showed that it counted a boot in which the
old copies had only waited, and again read none of 100 puts. Only the marker counts now.

**Cost.** A few bytes for each replica in a heartbeat. An old disk whose former peers are all down is retired only when a placement arrives.

**The script had failed in its setup in CI.** It drained a server as soon as the cluster was healthy, which it is before the added server has registered,
and the drain was then refused. That is inferred: 13 runs did not fail, and a run with a delayed fourth server failed with the same `AssertionError`.

## Still open

Added servers that are the majority of a shard serve the abandoned history until the restored control shard runs. If they are the majority of
their *control* shard, they are a running cluster, and its placements retire the restored replicas: of 3 runs with three added servers, one lost the puts and
one lost a shard, while 6 runs with one or two passed. The disks are then those of a cluster in which a minority was restored by mistake, where that is the
right result. Closing this takes a command that names the new history. A store also registers if the restored cluster has meanwhile changed the
placement of each of its shards more often. And a single added server is still believed if the restored servers cannot show a restart: in their first run, if it
was running or starts while their control shard is down, and after a reboot
(`replica_that_was_added_after_a_backup_does_not_retire_the_rebooted_group`, expected to fail).

**Tests.** The two tests `server_that_was_added_after_a_backup_is_refused_*`, `added_replica_retires_a_restored_majority_at_its_first_start`,
`replica_that_was_added_after_a_backup_does_not_retire_the_restored_group` and
`store_with_an_unknown_placement_is_refused_only_by_a_confirmed_leader`.
[`added_server_starts_before_restored_cluster.py`](../../tools/known_issues/added_server_starts_before_restored_cluster.py) shows the open part, and is expected to fail.

**Not built.** Blocking without retiring would lose nothing in either case. But the replicas usually admit each other before the evidence arrives, so a block in memory
would let them serve at each restart. It has to be stored, and then takes a command to lift it.
