# Retiring, reopening and replacing single replicas

## Problem

Any damage retired the whole store. In simulator seed 67418 a server without replicas got an old disk, was then given a
replica, and lost it when a peer proved the disk old. A second fault on that shard made it unrecoverable, although only one of
its replicas had lost data. The simulator and the guarantee had been narrowed to match. Separately, a replica that a panic had
stopped stayed so until its server restarted.

## What each kind of damage can have hit

| Damage | What is known | Cost before | Cost now |
|---|---|---|---|
| A snapshot, or a file that its table names | The manifest is intact | store | that replica |
| A frame that a manifest follows | Votes and the last index of every replica are known | store | the replicas with an entry in it, or whose term changes across it |
| A frame that no manifest follows | It may have held anything | store | the replicas of that log |
| An old copy without a witness | Each replica asks all its peers anyway | store | the replicas against which a peer has evidence |
| An old copy with its old witness | The witnesses of all logs are worthless | store | the same, after the witnesses are discarded |
| An old copy with the current witness | Found before the store runs, so it has no later replica | store | store |

Two changes make a later replica immune to earlier damage. Each has a scenario; with both undone, exactly those two fail.

- **Evidence is kept by replica id.** By store id, the marks of a deleted replica condemned its successor. That was 67418.
- **A manifest follows the creation of replicas.** Without it, a flipped bit anywhere earlier in the last segment hides
  everything after it. It is an existing record type, so the format is unchanged.

## Options

None of the rejected options was built.

| Question | Rejected | Why |
|---|---|---|
| How does a replica come back? | Under its old id, with restricted voting | The leader remembers acknowledgements that the replica has forgotten. |
| | A command that swaps the id on the same store | Two replicas of one shard on one store: the old one must be deleted before the change converges. A peer without a witness then hears "deleted" and waits for a map, which the control shard cannot give itself. |
| | *Chosen:* remove it, converge, add a new one | It needs no new log command. Two voters of two are as fault tolerant as two live ones of three. |
| What about a witness that is ahead? | Treat it as missing | Three old disks would verify each other and serve old data. Known loss has to block. |
| | Retire only that log | An old copy is a property of the directory, and another log's witness may have lost its last second. |
| How is the last segment protected? | A new segment for each new replica | One preallocated file each. |
| | A manifest every second | It would shrink the third row above to the last second of writes. It adds a sync to a quiet log; worth trying if that row shows up in practice. |
| How is a stopped replica restarted? | Restart the store within the process | A bad entry in one shard would interrupt every other shard on all three servers. |
| | Only replace it | That needs a majority, and one panic usually stops all replicas at the same entry. |

## Details that were easy to miss

- **Skipping a frame can resurrect an entry** that the frame had replaced, with the right index. A leader never replaces its
  own entries, so the entry before the gap is kept only if the next entry, or the current term, has its term.
- **A payload could pass for a frame** once the first frame of a segment is invalid, because the salt comes from that frame.
  The scan takes the salt from the damaged header, within 8 bits.
- **A retired store kept its files; a retired replica at first would not have.** A bug that damages the same snapshot on all
  replicas would then have deleted every copy. The log now keeps all its files until the retired replicas are removed.
- **A repeated read of the snapshot could reset the payload table of a replica that was already running again.** The first
  version retried after a timeout. Now each read ends with exactly one event.
- **The wait for peers counted from the start of the server.** A replica that an old disk had forgotten, and that a map created
  again later, did not wait at all. Nor did an old copy of a sole voter. Both were found by reading, while planning the rollback fault.

## Bugs in the first version

| Bug | Found by |
|---|---|
| A manifest record that did not fit its segment replaced the correct one in the next, and lacked the end of the previous segment. The next start retired every replica with entries there. | A review. 16,600 seeds had passed. |
| The witness became trusted with an earlier frame than the one that retired a replica. | The same review |
| An open removed a damaged last segment before it rewrote the witness. If it was interrupted there, the log looked like an old copy, and the store was retired. | Seed 405481 |

## A wrong guess

The test of a deterministic panic expected 18 panics in 10 minutes, 6 on each replica, and counted 16. The commit index is
not synced, so a reopened replica applies the bad entry only when a second one runs at the same time. The bound holds; the
time in which it is reached does not follow from the delays.

## A retired replica as the only peer that could know

The first version let a retired replica respond to a check with an empty log position. Replica R was retired, B was an old copy
without a witness, and C had missed their last commits and had no evidence. B and C then elected a leader without those commits.
Before single replicas were retired, R's store had gone silent and B had waited for it. Two scenarios reproduced it, with a
corrupt snapshot and with a lost tail on R.

| Option | Result |
|---|---|
| Accept R's response if its marks are intact | Unsound. R saves B's mark with its next entry, so the last commit is not covered. The snapshot scenario is this case. |
| Accept it if C has a witness | Unsound for 3 replicas: C is current for what it acknowledged, but the quorum was R and B. |
| Never accept it | Sound, but every moved cluster with one corrupt snapshot would block. Not built. |
| Report an unknown end as an unreachable vote floor only | B could follow a paused C in a term that R and B had left. Not built. |
| *Chosen:* R reports its term and last index as the vote floor; if it lost those, B stays out of Raft | With 5 replicas the 3 trusted ones remove R, which releases B, so no quorum arithmetic is needed. |

The bound is stored in the commit index of the retired state, and a lost tail as the tombstone of a shard that cannot exist, so
the format is unchanged. The tombstone is needed because a log whose manifest is lost knows none of its replicas: after a second
start without a map it responded "never created". `node declare-lost` is not enough as the override. It needs the control shard,
which may be the blocked one, and it discards the intact replicas of that server. Hence `--ignore-retired-replicas`.

The first attempt responded "retired" for any replica id of the shard, and the asker kept that response. It then waited forever
for the successor on the same store; the scenario with 5 replicas found that.

## Known limits

- A moved cluster with one damaged replica can block although nothing is lost; see the section above.
- A replica that is already admitted does not reconsider when a peer is later found old. Two old disks without witnesses can
  verify each other if the third replica has no evidence against either, or its evidence arrives after their responses.
- The simulator treats every panic as a failure, so reopening is covered only by the replication crate's own simulation:
  150 seeds of `panics_among_other_faults_lose_nothing` passed, and as many of `old_disk_among_other_faults_loses_nothing`.

## Tests that changed

- `server_with_a_corrupt_log_rejoins_and_catches_up` waited for a new store id. It now requires the same id, an intact copy of
  the corrupted item on that server, and a healthy cluster, and still takes every item after all three servers were damaged.
- Three replication scenarios waited for the failure of the store, and now wait for that of the replica.
- The moved half of `corrupt_snapshots_of_different_shards_on_every_node_lose_nothing` stops its load 100 ms before the power
  loss. Under load one of its three retired leaders was ahead of both followers, and that shard now blocks.
- The storage test of a lost tail expected the second open to forget it, and now expects it to remember.
- A damaged last frame is reported as `Corrupt` instead of `Stale`.
