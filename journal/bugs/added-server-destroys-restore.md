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
paused meanwhile, that loses the writes since the restore: a second model lost a cluster with 100 puts so, in 3 of 3 runs.
The test that expected its exit was wrong, and now expects that.

That correction at first also took a later boot number as proof of a restart, which covered reboots. The second model showed that it counted a boot in which the
old copies had only waited, and again read none of 100 puts. Only the marker counts now.

**Cost.** A few bytes for each replica in a heartbeat. An old disk whose former peers are all down is retired only when a placement arrives.

**The script had failed in its setup in CI.** It drained a server as soon as the cluster was healthy, which it is before the added server has registered,
and the drain was then refused. That is inferred: 13 runs did not fail, and a run with a delayed fourth server failed with the same `AssertionError`.

## Naming the history

Three losses remained. One added server retired the restored replicas in their first run or after a reboot. Several, as the majority of their control shard,
sent maps that deleted them. And the model that fixed those two found a third: a server that is declared lost during the restore is still a member, so its marks
were believed when it returned, and the cluster stayed down.

**Cause.** Each rule guessed from marks and placement versions which side is the old one. After a restore that has served, neither is.

**Fix.** The control shard commits a token for each process that leads it, and each store keeps that list
([Two histories](../../docs/internals/replication.md#two-histories)). A store gets no map of another history, and a replica takes no evidence from one. That also
shows after a reboot that the restore has served.

In the first run after a restore, the restore may be the mistake, so ignoring the added server would repeat the regression above. There the restored server stops,
and stores that in a file, because it would ignore the added server after a restart. The operator deletes the file or undoes the restore.

| Rejected | Why |
|---|---|
| Retiring a replica that has had no write since the restore | A follower cannot tell that, and the control shard writes by itself. |
| Blocking only while the added server answers | A restart of all servers would then confirm a mistaken restore. |
| Stopping the side that finds one of its members in another history | One disk from an abandoned history would stop a healthy cluster. |

**Cost.** An added server that runs or resumes before the restored servers have restarted stops them until an operator acts. One control entry and one synced file on each server for
each new leader process. Up to 650 bytes in a heartbeat, a map and a check response. One thread.

**A refused server kept serving.** It stayed up to show a mistaken restore to the others. Two such servers, resumed beside a restarted restore, led their shards again, and 2 or 3 of 8 reads missed half
of the new puts. A refused server now answers no request, and exits after 10 s.

**A model that tested this fix found two faults.**

- The feed carried no history. A restored server followed the higher term to the abandoned control leader, and applied its deleted spaces and finished processes: up to all
  tuples were lost in 5 of 6 runs. Each request for the feed or for chunk releases now has the history of its sender, and a server with a conflicting one refuses it
  (`server_refuses_the_feed_and_the_releases_of_another_history`).
- A member that was declared lost counted as an added server once it had been removed, and stopped the restored servers. The message then advised emptying its replacements.
  That also failed a test of the fix in a third of its runs. A store that the replica knew at its verification is now ignored, and the message names the store to empty
  (`member_that_was_declared_lost_in_a_restore_retires_no_replica`).

**The simulator found a false stop.** One old disk, whose former peers were all declared lost, counted as admitted when a current member proved it old. A stop now also takes a majority
of the voters that have responded (`old_disk_whose_former_peers_are_all_lost_is_rebuilt`).

**A refused server still gave routes,** with the higher terms of its history. A model that tested that fix, and did not write it, saw 13 of 60 large takes block after the server had exited.
It now gives none (`refused_server_gives_no_routes`). A client that had got such a route earlier [blocked too](route-outlives-restore.md).

**The stricter test had timed out** in 3 of 3 runs, and that was a real gap. It required that `server-0` and `server-1` retire all 25 replicas, and each retired 19. The other
6 were those that had moved to the added server and come back under a new id with the drain. The added server addresses that id, so the restored replica never
asked it, and those shards kept a restored majority. Now the whole server stops.

**Tests.** `old_copies/forked_histories.rs`, the two tests `server_that_was_added_after_a_backup_is_refused_*`, `added_replica_stops_a_restored_majority_at_its_first_start`,
the two tests `replica_that_was_added_after_a_backup_does_not_retire_*` and `store_with_an_unknown_placement_is_refused_only_by_a_confirmed_leader`.

## Still open

Added servers that are the majority of the control shard serve the abandoned history, on each shard of which they have a majority. While the restored servers are
down, they have the disks and the messages of a cluster with a minority down, which has to serve. Added servers that resume from a pause serve in the same way until their
first heartbeat is refused. If both histories have a control leader, a server is refused only when it reaches that of the other. So either side can be the one that exits. Of 6 runs with two or three
resumed servers, those exited in 3, once after a stale read, and the restored servers in the other 3. A leader could yield when an active member shows it a map of another history; that was not built.
`added_majority_serves_abandoned_history.py` (now deleted) shows that, and is expected to fail.

A second reader checked these arguments, and built nothing. The one for a start while the restored servers are down is a proof only without the rendezvous directory.
With one, the restored control leader could record its history there, and a starting server could compare its own. That was not tried: a stale or restored record
would stop a healthy cluster, and undoing a restore would take a further step. For paused servers there is no proof either. A lease from the control leader would stop them, but then
every shard would stop with the control shard. Both are choices of cost.

Two histories conflict only if each has a token after the backup. The abandoned one has none if it ended before 0.5.0, or if the backup was made while its control leader kept
running, against the runbook. Nor are they compared once one is 128 tokens longer. An added server still deletes nothing while the restored history is the
longer one and the abandoned control shard is down. A member that was declared lost then stops the restored servers, but is believed by one that has no map yet, or after `node activate`.

**Closed** for `tuplelog restore`, which [gives the copy a new identity](../backup-and-restore.md). What remains above takes a restore by hand, which the manual no longer describes.
