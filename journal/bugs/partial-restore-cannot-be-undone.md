# A restore of some servers could not be undone

**Found by** a model that tested the documented remedies, and did not write them.

**How it showed.** Two servers of five were restored in place. Putting their current directories back revived the blocked
shards, and left 5 to 7 others down.

**Cause.** The control shard had a majority, so both servers became new stores and got replicas of healthy shards. The
current directories then replaced those stores.

**Fix.** A server with an old or damaged store stays out of the cluster until every shard of that store has a leader
without it. It costs the capacity of that server while one of its shards is down.

**Failed attempts.** A model that tested the fix found two faults in its first version.

- The server waited before it listened. The only seed learns of the others from their announcements, so it waited forever,
  and no client found the cluster. It now exchanges addresses while it waits, and refuses all other connections.
- A missing or damaged `store.json` made a new store at once, so putting two such files back took 6 other shards down. The
  server now waits in the same way for each store in its directory that was ever committed.

**Still open.** Deleting the markers of *some* restored servers does not revive a shard that has two old replicas and a
current one. The current one retires the others, and has no majority. Continuing needs a forced membership, which
[declare-lost-guards.md](declare-lost-guards.md) rejects, or old replicas that vote although they may have voted before. The
manual no longer offers it: either all servers go back to one backup, or none.

It cannot continue by itself either. The replica that retires the others has seen a later *mark* of them, but need not have their later
*entries*: they may have acknowledged a put while it lagged. Then only the directories from before the restore have that put, and putting them back
recovers it. Deleting a marker confirms nothing, because a reboot does the same. So a way out needs a new command with which the operator
accepts that loss. It was not built: two of three disks are beyond the promises, and a forced membership can lose data where none is lost now.

**Tests.** `restore_of_two_servers_of_five_can_be_undone`, `only_seed_is_rebuilt_after_it_has_lost_a_log` and
`loss_of_two_identity_files_of_five_can_be_undone`.
`partial_restore_cannot_be_confirmed.py` (now deleted) shows the open part, and is
expected to fail. Its first version passed whenever the shards that stayed down held none of its tuples.

The second version passed once in CI, and once in 12 further runs. It stopped the cluster as soon as it was healthy, with no write after the copy.
In 8 of those runs the retirements were counted by shard: in most shards the third replica had saved a later mark of only one of the two, so
the other was admitted, correctly. If that holds for every shard, the cluster heals. The script now lets the servers run for 3 s; in 4 runs
with that wait, 5 to 7 tuple and chunk shards lost both replicas.

**Closed** by [`restore --accept-data-loss`](../backup-and-restore.md#continuing-without-a-majority), which builds a new cluster and leaves the old data as it is.
