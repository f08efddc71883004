# What a checkpoint and a finish wait for

## Problem

A finished worker keeps its last durable checkpoint, but with peer checkpoints that may be ten replay budgets old, or absent. And a checkpoint
that counts before the program's files are synced loses those files in a power loss. Neither wait may pause the program at a checkpoint, or hang on full disks.

## The flush at `finish`

| How to give up on full disks | Verdict |
|---|---|
| A timeout of 30 s, as further handles had | A hundred members that finish together on slow disks lose their checkpoints, and a full cluster delays each by 30 s. |
| At the first refusal of the admission | A new leader refuses everything until the servers have reported, and so does one whose room other flushes have reserved. |
| The request says that it is optional, and the leader answers whether room can come (chosen until 0.9.0) | No timer. It can come if the leader has no report yet, or if another flush is running and this one fits the room without that. |

All three lose the final state of a run, with exit code 0. So `finish` [no longer gives up](bugs/finish-kept-older-checkpoint.md): it stalls, and its job is suspended.

An external process first did not flush, because its `finish` freed the checkpoint. But a script that opened one in a `with` block then destroyed the
only checkpoint of a run. It now flushes and keeps it too. No new command frees it: `process finish` already means "free what this process holds", and on a
finished process it did nothing. The cost is a wait for the last upload, and a leak check must free those checkpoints before it expects no chunks.

## The sync of the output

The first idea was one flag on the newest checkpoint. A program that saves faster than its machine syncs would then never have a synced one.
So the session keeps at most two checkpoints aside: the one whose sync is running, and the newest, which waits for the next sync. A sync covers only what was written before it
started, so requests during one share the next.

A restored checkpoint needs no sync, since it had left its process.

## The read-only open

It reuses the read-only replay, without the gather: the shards refuse that for a finished process, and only the log can show that a peer checkpoint is
valid. So it returns the durable checkpoint. If a commit frees that during the download, the open starts again instead of failing.

## The call path

One put and one `is_checkpoint_due` of a single stream, in a session with scripted responses, 200,000 times in the optimized test profile. The counts are those of
`valgrind --tool=callgrind`, and include the script.

| Session | Instructions for each iteration |
|---|---|
| 0.6.0 | 14,872 |
| With streams, first version | 15,317 |
| After `is_checkpoint_due` estimated the replay once instead of twice | 15,022 |

The times did not separate them on a loaded machine: the best of 11 alternating runs was 1,564 ns for 0.6.0 and 1,573 ns now, and the worst 2,637 and 2,652 ns.
