# What outlives a restore of the servers

## Problem

The audit restored all servers from a backup, as the deployment guide describes, and left the agents running. Its worker joins
the terms that it takes. Its calls do not depend on them, so no call hash can reveal a wrong state. A restore reuses sequence
numbers, incarnations, process ids and epochs, and three things that outlived it were taken for current:

| Survivor | Result | Fix |
|---|---|---|
| A peer checkpoint | Skipped while it was past the frontier, then restored and flushed once the new log had grown: `aDbxYfg` for `aDbcefg` | R19 requires the open token of its incarnation |
| An agent | It ignored every list, and the job stayed `starting` | A lower version restarts its workers. That missed a version that had caught up, so an assignment that is still listed 10 s after its exit is reported again, with an unknown cause |
| A worker | It took the restored tuples again: `aDbcefef` for `aDbcef` | The check below |

## Options for the worker

| Option | Decision |
|---|---|
| Tell operators to stop the workers | A note is no fix. |
| The agent kills it | Tried: the worker is faster, and a list version that did not change shows nothing. |
| Each call names the previous one on its shard | It changes a stored command, and a call to another shard passes first and leaves a gap. |
| Fence every incarnation at a start without rollback markers | That is also a power loss of the servers, after which no survivor may be restarted. |
| After losing its last connection, the session defers writes until the shard of its last acknowledged call shows that call | Chosen. One confirmed read per process and outage, and no change of the wire or of stored data. |

The last call stands for all earlier ones only if the backup is of one instant. Copies of different ages, or a lost `spawn` as the
last call, can still go unnoticed. While the checked shard has no majority, the writes of that process to other shards wait too.
