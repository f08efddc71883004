# Recovery faults in the fault harness

## Problem

The harness never filled a holder, corrupted a copy, or cut a link between agents. It lost a holder together with the owner of its
copy, or killed a standby during its promotion, only by coincidence. Each of these matters only if a recovery follows before the next
checkpoint, so each is a round of its own that ends by killing the machine. Such rounds have their own generator and counter, so a
seed keeps its other rounds, in order.

## Options

| Fault | Chosen | Rejected without a trial |
|---|---|---|
| Corrupt | Stop the worker, take its copy through the agent's socket, and save it again with one inverted byte | Writing to the `memfd`, which is sealed; a hook in the agent |
| Full | Restart the holders with a quota of 400 bytes | A quota of 0, which turns the store off instead of refusing |
| Crash during promotion | The workload kills itself 0.1 to 51 ms after it invokes the promoting call | Polling from outside, which is too coarse |

## Results

One run of two rounds for each fault, with seed 1. All passed.

| Fault | Evidence that it occurred | Longest recovery |
|---|---|---|
| `lose-holders` | 10 processes restarted while every agent was new | 10.2 s |
| `cut-off-holders` | 23 transfers timed out | 10.2 s |
| `fill-holders` | 22 transfers were refused as full | 10.2 s |
| `corrupt-copies` | holders stored 7 corrupt copies | 10.1 s |
| `crash-during-promotion` | 7 of 9 standbys died inside the promoting call | 1.2 s |

With the digest check of the client removed, `corrupt-copies` failed `latest_checkpoint` once and `completion` 18 times.

In all 9 crashes the control shard committed the promotion, so this run did not include a crash before the request was sent.
