# Keeping the last checkpoint of a finished worker

## Problem

A finish freed the log and the checkpoint, so a run's final state could not be exported, and a wrong finish destroyed it.
The log and its taken tuples should still go at once. The shards learn of both from the control feed, which had one signal.

## Options

| Option | Judgement |
|---|---|
| Tell the chunk shards of the finish only when the job is deleted | No new format, but they keep a session for each worker, accept chunks from a zombie, and never free an incomplete upload. |
| A second set in the feed, of released processes, and a set of retained ones on each chunk shard | The first plan. It needs a new command and a new snapshot format on the chunk shards. |
| A page that has a process among both its checkpoints and its finished ones | Chosen. No release ever logged such a page, so stored logs keep their effect, and no format changes. |

The chunk shard keeps no record of what it retains. For each finished range it seeks the processes that still have chunks.

A lagging reader gets the complete set of finished processes on its first page, and the checkpoints over many pages. If that
set had the retained processes, the reader would free their checkpoints. So a retained finish is a row of its own, which is
never compacted, and the complete set has only the processes that keep nothing.

## Cost

Each finished worker with a checkpoint keeps its replicated chunks, and a few rows on the control shard, until `job delete`
or `space delete`. A job that spawns 100,000 workers with checkpoints of 10 MB keeps 1 TB for each replica. No limit was
added: a worker can end with a small checkpoint, or save none.
