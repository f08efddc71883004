# Reductions whose operands are not logged

**Problem.** An allreduce of 1 MiB among 16 ranks took 53 to 58 ms, and the target is 25. It made seven sequential commits, and wrote 17 MiB to each of three replicas.
[An estimate](files-and-slices.md#reductions-in-slices) put the limit of that design at 25 ms. But a replay needs only the result: the program computes its operand again.

## How the operands travel

Only the last option was built. The others were rejected by reasoning.

| Option | Judgement |
|---|---|
| Keep logging, with fewer rounds and more reducers | It would save about 10 ms, by estimate, and none of the 51 MiB. |
| Connections between the members | Workers would need addresses, listeners and a firewall rule, and a second kind of failure detection. |
| Servers reduce | The fewest bytes, but the bits would depend on the release of a server, and a panic there stops a shard. |
| A reducer waits at a server for each slice | A lost slice needs a resend or a timeout, a full server can deadlock, and a retired sender needs a rule. |
| Stage the slices *before* the first round | That round is a barrier, so a reducer then asks once and waits for nothing. The server is a bounded cache, and any loss falls back to the logged slices. |

A slice has no instance number, because no checkpoint holds a counter. It carries the digest of its operand, and the first round sums those. A stale slice changes the sum.

## How a replay knows the path

My first version was a version 6 of the collectives, in a new version of the space. But a client of 0.8.0 cannot decode such a space, and a running job would gain nothing.

A reducer cannot compute its result in a replay, so some bytes had to leave the hash chain anyway. The same *attachment* now carries the digest in the first round. An old log, an old
member and a cluster before `upgrade finish` simply have no attachment, which means logged slices. I ran each of those three with the earlier build, also with the old member as the
leader of 17.

## A wrong answer, and its fix

At first only the acknowledgement of the results put the digest of the operand into the hash chain. A member that was suspended or killed between its first message and that
acknowledgement could continue with another operand, and got a result with the old one: 101 instead of 200, with no divergence. The old slice and the old attachment agreed with
each other. A probe with `job update` found it. My own test had changed the operand only after a complete call.

| Option | Judgement |
|---|---|
| A member compares its digest with the logged one after the first round | A follower gets only the sum. And the round needs the other members, so the replay barrier would be open, and they would log the changed program (R26). |
| A member restages, so that all fall back | It comes too late once a reducer has collected the old slice. |
| `record` the digest first | A serial commit, and old logs lack that call. |
| Always hash the digest, in a new version of the space or process | A new stored format, which a client of 0.8.0 cannot decode. |
| Hash the digest exactly if the first message carries it, and let the log tell a replay the form (kept) | No new commit, message or format. The form without a digest is the call of 0.8.0. |

A staged result needs the digest in the first message of every member, and each of those is now in its sender's hash chain. So every incarnation that passes that message has the
staged operand, or an accepted divergence. The acknowledgement no longer needs the digest.
A member that restarts with a client of 0.8.0 now diverges at that message too, instead of taking the logged path alone. I ran that, and then resumed it with the new client.

The put of an elastic member is a call of its own, whose hash no shard keeps after the next call. So a replay carries both chains until the next logged hash.
The simulator cannot find this bug: it installs a changed program only where an earlier put is certain to diverge.

## Measured

These are medians in ms from `bindings/latency/measure_values.py`, in three alternated runs on 32 idle EPYC cores with three servers on one disk.

| Ranks, operand | Before | After |
|---|---|---|
| 16, 1 MiB | 57.9, 52.9, 54.0 | 23.6, 23.8, 21.7 |
| The same, 90th percentile | 73, 67, 66 | 36, 33, 28 |
| The same on tmpfs | 55.8, 39.4, 37.9 | 18.9, 19.9, 17.9 |
| 16, 8 bytes | 2.9, 3.4, 3.3 | 3.3, 3.2, 3.1 |
| 16, 64 KiB | 17.4, 18.1, 18.6 | 11.6, 11.5, 11.1 |
| 2, 1 MiB | 19.2, 18.5, 20.7 | 13.5, 13.6, 13.6 |
| 64, 1 MiB | 147, 149, 159 | 60, 56, 50 |
| 8, 16 MiB | 264, 260, 281 | 117, 116, 108 |

Each change by itself, for 16 ranks and 1 MiB. The first three rows are from another machine of that kind, with a trace enabled.

| Change | Runs |
|---|---|
| Staged slices, 4 reducers | 31.4, 28.8, 29.9 |
| 8 reducers (kept) | 24.3, 26.5, 28.7 |
| 16 reducers | 27.6, 28.3, 28.1 |
| 4 reducers that acknowledge during the download | 24.3, 24.4, 24.3 |
| 8 such reducers (kept) | 23.1, 22.4, 22.3 |

The trace with 8 reducers had 2.1 ms for staging, 5.5 for the first round and the wait for the slowest member, 2.9 for collecting, 0.3 for the additions, 8.8 for the two commits and the download
of the results, and 2.8 and 1.7 for the acknowledgements and the cleanup. A logged read pins its match, so the last two now overlap with the download.

**What is left.** Five commits remain, of which three are sequential with the transfers: about 8 ms by estimate. A client moves 1 MiB in 1.2 ms, so the three transfers need about 5 ms. The rest is probably
the skew of 16 processes. A call that falls back pays for both paths, which was not timed. That happens after a change of leader, or once concurrent reductions exceed 32 MiB on one shard.

In 400 simulated seeds in which every collective was such a reduction, with up to three reducers, 3,414 collections of slices were complete and 105 were not. No seed failed.

## Wrong guesses

- The additions took 3 ms for 4 MiB, and I was about to rewrite their loop. That build had no LTO at all. With the release profile they take 0.7 ms.
- My first 250 simulated seeds passed without a single collective, because their class has none. The simulator now counts the collections of slices.
