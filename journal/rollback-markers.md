# Rollback markers in memory

This continues [old-disks.md](old-disks.md) and [failed-replicas.md](failed-replicas.md), where the marker is called a witness.

## Problem

All four were reproduced with the binary of 0.1.0 and three servers.

| Input | Result |
|---|---|
| One server is down; another is restored together with its witness; the two start without the third | A tuple is taken twice. |
| The data directories move, and one is lost | `node declare-lost` times out after 20 s: it needs the control shard, which waits for the lost server. |
| A copy of a stopped cluster runs on the same machine, and then the original | The original serves nothing. Each server took itself for an old copy and replaced its identity. |
| An old copy of a moved server runs for 2 s | The rendezvous entry of the live server is gone. |

## Where the marker lives

None of the rejected options was built.

| Option | Verdict |
|---|---|
| On disk, with the boot id of the kernel | A restore within one boot brings back a valid one. |
| `/dev/shm/tuplelog-UID` | Another user can create that name first, and the server then cannot start. |
| `$XDG_RUNTIME_DIR` | Often absent in batch jobs and system units. |
| *Chosen:* a random name in `/dev/shm`, found by owner, mode and a link to the data directory | The link also gives a copy its own markers, and shows which directories are garbage. |

A `--witness-dir` on a disk is in the unit file of 0.1.0, so it causes a warning and not an error. With one replica the marker
stays on disk: there it can only accuse, and moving it to memory would have lost a detection.

Keying markers by path leaves the source of a copied directory with a valid marker, as a move to another host always did.
Followers exchange no Raft messages, so one of them never learned of the move, and could form a majority with the source. Now
a verified replica has a majority sync its new mark before it votes. Recording the mark at the first check request would save
a round, but an unverified old copy would then make the peers retire the live server.

## What proves a leader current

| Option | Verdict |
|---|---|
| A majority of admitted peers responds | Unsound. The leader may be outside it, and still count a forgotten acknowledgement. |
| The leader confirms itself with ReadIndex | Unsound with 5 replicas. A paused candidate holds a forgotten vote, later gets one more, and leads beside it. |
| Votes carry the boots that their sender knows | Sound, but changes every election. |
| *Chosen:* the leader commits an empty entry | That candidate lacks the entry, so the ordinary voting rule refuses it. |

## What became common once every reboot loses the marker

| Case | Before | Now |
|---|---|---|
| A peer is found old while the others have no marker | Its log end was "unknown", and the shard blocked. | It reports its commit index. |
| A learner, or a leader with a corrupt snapshot, alone has the last entries | Blocked. | It sends them to the voters. Nothing else is safe: "never received" and "acknowledged and rolled back" leave identical disks. |
| The founder reboots before a second voter exists | It never started. | It keeps its claim to the bootstrap token until then. |

A wrong guess: the first version let an old disk report its last index, as it would have if undetected. Seed 2221 of 3,300
blocked, on a bound that no other log reached. A tail that may also replace entries was rejected on paper: a leader that has
counted the replaced entry would commit the wrong one with its next heartbeat.

The first tail carried no commit index, which was unsafe. In seed 2101 a rebooted voter got three membership changes from a
removed one, applied none, and was elected by the membership from before them. Raft's single-step changes rely on each append
bringing the commit of the previous change, and a tail has to do the same.

## Declaring a loss

`--ignore-retired-replicas` could stay in a unit file for years. A declaration now reaches each server directly, affects only the
replicas that wait at that moment, and is not stored. Requiring `--accept-data-loss` whenever the survivors lack markers would
make it part of every recovery, and so meaningless. It is required when there is evidence: the declared replica reported a longer
log, or fewer than a majority of the voters have the last term.

## Can the checks fail?

The simulator now drops the markers at every power loss, and restores a machine while the only other current copy is cut off,
with no healed network and no deadline for evidence. `trust-disk-after-reboot` fails 9 of the first 200 seeds, and
`vote-with-old-disk` 1. The former replaces `no-wait-for-peers`: safety no longer rests on the wait of 1 s.

## Known limits

- One restored disk and one server that is declared lost are two losses of three. If the third has the same last term as the
  restored one, nothing shows it.
- A replica that is created after a move has no mark of the moved store until they exchange a message.
- A salvaged tail is kept in memory only. After another restart of that server the shard needs an operator.
- A disk that is restored from the first seconds of the cluster, with its claim to the bootstrap token, founds a second control
  shard. A restored token used to do so too, which any configuration manager can cause. Now only a new store claims it, after
  another server has answered and none has said that it has joined.
