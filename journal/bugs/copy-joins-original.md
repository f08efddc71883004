# A copy of a data directory ran beside its original

**Found by** two models that tested backups and replication, and wrote neither.

**How it showed.** The backup of a cluster with seeds was started on other ports while the original started again. The
two clusters mixed. With the copy stopped, the original lacked 94 of 262 acknowledged puts, or had no majority. In a
second test the source of a moved directory was started again and kept running, and takes were undone.

**Cause.** A copy has the store id, the credentials and the seeds of its original.

- Nothing kept two processes with one id from running. Replication admits one of them, but that may be the copy.
- The copy that lost kept reporting its retired replicas, so the control shard replaced those of the live copy. Both
  copies then created the new replica. A new replica needed no announcement, so both voted.
- A replica that was created after a move had no mark of the moved store, and formed a majority with its source.

**Fix.**

- Before it opens its logs, a server dials its own store id, and exits if that keeps answering for 10 s.
- `store.json` records the seed at whose address the store served. A server that listens elsewhere, while its cluster
  file still lists that seed, exits, [unless the cluster serves without it](moved-seed-refused.md).
- A new replica stays out of Raft until a majority of the voters has synced its mark, and it takes over their marks.
- An announcement names the evidence that its sender has checked, and replaces only that. Without this compare-and-set,
  two copies that announce at once are both admitted, because each peer keeps the higher mark and answers both.
- A peer drops the messages of a boot that another boot of the same or a later epoch has superseded, and answers with
  the evidence, which stops the sender.
- The control shard ignores the failure of a replica whose leader counts it as a current voter.
- The runbook renews the credentials of a restored backup, so that no handshake between the two clusters succeeds.

**Rejected.** An id that changes on a restore: a restore and a move leave the same files. A new store id for the copy that
lost: it withdraws the answers that rebooted peers wait for. Never voting while empty: both copies can get a snapshot,
from two leaders. Counting the new replica toward the majority of its own announcement: each copy then needs one peer.

**What remains.**

- The copy of a server that is no seed, started with the original's credentials and seeds while the original is down, *is*
  a move: the same files get the same messages. It is admitted, and the original is then an old disk.
- Two copies that both have a state, and start at the same time across a partition, are ordered by their boot epochs. If
  the one that announces later has a higher epoch and a valid marker, and its checks came first, it displaces the other.
  This was reasoned, not reproduced.
- A replica that is created *before* a move, and votes only after it, has the mark only if it was asked to sync it.

**Cost.** A repair waits while the new replica cannot reach a majority of the voters, as with one dead server and one
broken link. A start takes up to 3 s longer if the last address of the store is silent. Moving a seed needs an edit of
its cluster file. `store.json` 4 and the check messages have new fields.

The first version of `backup_that_is_restored_as_in_the_runbook_is_separate_from_the_running_original` passed without the steps of the
runbook, because the original restarted on other ports. The copy now gets the addresses of the running original, and the test checks the
effect of each step.

**Tests.** `only_one_copy_of_a_store_admits_a_new_replica`, `replica_created_after_a_move_forms_no_majority_with_the_source`,
`copy_of_a_running_server_is_refused`, `cluster_is_found_through_seeds_alone_even_when_one_is_down`, and
`current_voter_is_not_replaced_for_the_failure_of_an_old_copy_of_its_store`.

`moved_server_repairs_the_rendezvous_entry_that_its_old_copy_removed` failed once, and was never reproduced. It ran two
copies of a store, so this bug could make the live one reopen on another port, while the test waited for the old entry.
That is a guess. Its copy is now refused, so `server_repairs_its_rendezvous_entry_and_the_directory` damages the entry itself.

**Closed** for `tuplelog restore`, which [gives the copy a new identity](../backup-and-restore.md). What remains above takes a restore by hand, which the manual no longer describes.
