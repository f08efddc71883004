# What a replay must keep

## The retention limit after a crash

A worker that waited at the retention limit for its flush, and crashed, failed in every later incarnation. A replay skipped `checkpoint` (R8), so it reached its
frontier in the middle of a step, above the limit, with nothing to flush.

| Option | Judgement |
|---|---|
| Count the limit from the frontier | A program that never checkpoints would gain one limit with each restart, and fill the disks. |
| Allow a fixed excess | Each further crash adds a step, so any bound can be reached. |
| Keep the last checkpoint of the replay in memory, and flush it after the frontier if the limit needs it | Chosen. R8 only requires that the frontier is checked first. |

For that, `is_checkpoint_due` is true in a replay near the limit, and for no other reason. The checkpoint is stored only where the error would have been raised,
so no other run changes.

Two more instances turned up. A promoted standby counted from the checkpoint that it had restored, although the original had trimmed since: 795 bytes
where 265 were retained. It now remembers its usage after each call. And a step that retained more than half the limit failed right after a negative answer of the
schedule. Such a program may now use the whole limit from that answer; one that ignores a positive answer gets no excess.

## Peer checkpoints after a second crash

An incarnation that died before its frontier report voided the peer checkpoints of its predecessor, because it might have extended a restored log past them
unreported. At 100 MB the durable checkpoint is minutes old.

The open now completes only when that report has committed, so an incarnation without a report has done nothing, and is the one that is forgotten. It adds one
commit to a recovery, during which the prefetch runs. The same test showed a second loss: a checkpoint at the frontier itself, which is the usual case for a
program that computes after saving, was void once the frontier was reported. The report now includes the restore point.

## Progress without a call

Failures were counted by sequence number alone, so a worker that only computed and saved checkpoints failed "without progress". Counting every commit would be
wrong too: a restored peer checkpoint is committed again under a new id, and a program may save its unchanged state at each start. The first fix counted a commit with a new
digest. That missed a worker whose large peer checkpoints advance while no flush completes. So the frontier report now names the restored checkpoint, at either level,
and that is progress if its id is higher and its digest differs.
