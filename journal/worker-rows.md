# The worker as the only unit on the control shard

## Problem

One row of 38 fields described a log, a worker, its assignment, its standby, and its relation to further handles. Seven states were
shared among those, so most questions ("does it run?", "is it finished?") had exceptions. A process finished at its `finish`, while
its worker could still fail. That needed late exits, finishing workers and handles that could not be stopped, and it freed the only
checkpoint of a run.

## Rows

| Row | Key | State |
|---|---|---|
| `Log` | a stream or an external process | closed, recovering, live, suspended, marked |
| `Worker` | its stream 0 | stopped, queued, assigned, suspended, failed, exited |
| `AssignmentRecord` | the worker | starting, open, finishing |
| `Standby` | the worker | It has only one, so no enum. |

The end of an assignment deletes its row and closes its logs. That one step discards the marks and the barrier of the incarnation,
and fences its `spawn`, `finish` and reports. The leader reads all four through one view, `Process`, so the scheduler, leases and
holders hardly changed.

| Question | Rejected | Chosen |
|---|---|---|
| When do the further streams get rows? | At the submission: `job update` could not change their number, and a queue of workers would hold all their rows. | At the first open. |
| How are they named? | `NAME[i]`: a name may contain any printable character, so that collides. | By the name of the worker and an index. |
| The index of names | A stored map from name to id. Replicas apply only row changes, so it cannot be derived as before. It stored each name twice, and failed the test of 32 bytes for a finished process. | A set of 4-byte hashes with ids, checked against the rows. |
| Code 0 without an open | A restart, which repeats the effects of the command up to the failure limit. | The job fails at once, and the message names `--stream-count 0`. |
| A second open of one of several streams | Counting a failure in the state machine, without the leader's choice of an action: it could loop for ever. | The open is `Fenced`, and the leader reports an exit for it. |
| The epoch of an agent | Granted by the leader: a second request with a compare-and-swap, so that a delayed copy fences nobody. | The agent counts its starts and draws a token. The higher pair wins, and the loser takes a new id. |
| Two concurrent `declare-lost` | A check in apply: only the leader knows which servers are up. | The leader checks, and only while no change of the cluster is unapplied. |

## A wrong guess

"An agent starts each epoch once" was true only while it kept its records, which it does not sync. In the simulator, a power loss
between `finish` and the exit made the agent run the epoch again. That run could not open, and any exit with 0, as of `model | tee`,
finished the worker with the marks of the first. An assignment now says whether it has been opened, and an agent reports such an
epoch as ended instead of starting it. Syncing the record would have put a disk write before every start.

## Test

`tests/model.rs` runs 300 random histories of 400 steps, with workers of 0, 1 and 3 streams, standbys, and replaced executions that
keep sending. A model that knows only the responses checks each accepted effect and each finish, a replica applies the logged
differences, and at the end the job must finish in a single slot.

Of seven mutations of the policy, it caught six. The seventh made a resume await only stream 0, which changes nothing but `status`,
because the open awaits all streams again. One that lent no slots at first failed only the check of coverage: the final program
finished without a call, and so never waited. `tests/arbitrary_commands.rs` adds commands that no client would send; 10,000 of its
histories kept the invariants.
