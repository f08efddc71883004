# Handing a worker over at a checkpoint

**Problem.** A drain killed each worker at once. Its successor replayed up to a whole checkpoint period, and a coupled job waited for
that. One machine with bad links also sets the step of such a job, and [blame moves nobody](bugs/blame-kills-healthy-workers.md), because
it is often wrong and a wrong move cost that same replay.

**Decision.** The move stays the one logged placement that it was. The leader only defers it until the worker has paused at a checkpoint
that a holder or the servers have (R38). So a crash at any point is an ordinary crash, and a lost message or a new leader costs at most
a checkpoint and a pause of half a lease. The scheduler plans the move again on every tick, and the handover is active only while that plan
has a slot. The step reaches the worker in the answer to a lease renewal, within about 2.5 s, during which the job runs.

## Options

Only the chosen one was built. The others were rejected by argument.

| Option | Verdict |
|---|---|
| Log a handover state, and reserve a slot | Every end of an assignment would have to release both, and it needs a stored format. It adds no invariant. |
| Reuse `suspend` | It needs the cooperation of the program, and a flush. |
| Checkpoint, and move without a pause | The transfer is replayed, with its effects outside the space. It is what remains if a pause times out. |
| Each worker pauses when it hears of the drain | **My first design, and wrong for the main case.** Renewals are up to 2 s apart. The first worker of a machine pauses, and blocks its neighbours before they reach a checkpoint. They then replay as before, or wait for its successor and stall the job once each. |
| Prepare, then pause | Chosen. Several workers of a job each save a checkpoint and continue. The leader answers their offers together. One that is then blocked for 1 s offers its prepared checkpoint. A single worker skips the first step. It costs a second checkpoint. |
| Start the successor before the pause | It would hide the start of the program, but runs code twice at once. |

Two details came from reading the code. The planned holders of a process change with its agent, so a successor finds only holders that have
*reported* a copy; the leader waits for that report unless every holder has reported an older one. And a program tells its streams of a checkpoint faster than a directive
does, so stream 0 asks for the last checkpoint only once every stream has acknowledged the pause.

## Slow machines

`--evacuate-slow-machines` makes the workers of a blamed machine candidates too. A wrong blame now costs a start of the program and
no full replay, but it still fills spare slots, so the option is off by default. Three rules bound the harm. No timeout forces such a move. The target has
neither a suspicion nor a penalty, and the old machine keeps its penalty for minutes. A worker moves at most once an hour, since its own load may
cause the blame; a new leader forgets those times.

## Measurements

A Python ring on 4 agents, with steps of 200 ms that sleep (also in a replay) and states of 50 MB. One agent was drained 17, 20 and 23 s after the
submission. Release 0.6.0 ran beside a development build of this change, on the same three cores of a loaded machine. The time lost is that of the 18 s after
the drain, against the median step.

| Workers that move | | 0.6.0 | Handover |
|---|---|---|---|
| 1 of 4 | Longest stall, s | 2.0, 4.6, 3.4 | 0.5, 0.6, 1.3 |
| | Time lost, s | 2.3, 4.9, 3.9 | 0.9, 1.1, 1.9 |
| | Most steps replayed | 8, 21, 12 | 0 |
| | `node drain --wait`, s | 0.3 to 0.4 | 1.6, 2.1, 1.4 |
| 3 of 12 | Longest stall, s | 11.4, 17.3, over 17 | 0.9, 1.2, 1.5 |
| | Time lost, s | 14.8, 17.5, over 17 | 1.8, 2.2, 2.2 |
| | Most steps replayed | 67, 82, 86 | 0 |
| | `node drain --wait`, s | 0.3 | 3.5, 3.7, 2.9 |

The third stall of 0.6.0 outlasted the measurement. Its long periods follow from the cost of twelve such checkpoints on three cores. The gain of the prepare
step alone was not measured, nor the step of a job after it has left a slow machine.

A ring of 6 with uneven steps then got 63 drains, with 25 kills of a random worker and 15 cancellations at random times in or after them. It made 111 moves, and
counted no failure but those kills. The slowest round took 5.1 s, so none needed a timeout. The simulator drains only servers, so it does not cover handovers.
