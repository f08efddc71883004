# Planted bugs

## Problem

Seeds that pass show nothing unless the simulator would have failed on a wrong system.

## How bugs are planted

| Option | Verdict |
|---|---|
| Cargo features or failpoints | Not built: they put six data-loss bugs into production code, one flag away. |
| Patch files | Not built: they break when a neighbouring line changes. |
| Exact-text substitutions in a copy of the tree | Chosen. A unit test fails when one no longer applies. |

A seed counts only if it passes without the bug. Otherwise a real bug would detect every planted one.

## Results

`cargo xtask planted-bugs` at commit 17876cb, seeds 0 to 199. The unchanged tree passed seeds 0 to 1,499.

| Bug | Failing seeds | First | What the simulator saw |
|---|---|---|---|
| acknowledge-before-sync | 63 | 0 | the job never finished |
| no-fence | 36 | 3 | a shard was already past the call of a live process |
| no-read-pin | 31 | 11 | a replayed read got no payload |
| trim-before-commit | 8 | 10 | the log was trimmed under a replay |
| snapshot-without-session-row | 63 | 2 | a call returned a tuple that does not match its template |
| vote-with-old-disk | 4 | 39 | the job never finished |

The first symptom is often a hang or a client error rather than a named promise, because the client
checks its own log and a lost tuple blocks its taker. Among 600 seeds of the last bug, 21 failed,
including "calls (1, 4) and (0, 6) both took" one tuple and "lost a committed checkpoint".

## The one that was missed

At first, 1,000 seeds did not detect `vote-with-old-disk`. The simulator restored an old disk rarely
(56 times in a later run of 1,000 seeds), and only on a fully replicated cluster, where both other
replicas have everything and the vote does not matter. It matters only in one order: C is cut off, A
and B commit, B forgets, A is cut off, C returns. That order is now one fault, `RestoreQuorumDisk`.

## The real bug that this found

With the new fault, seed 569 failed on the unchanged tree. A replica without a witness must hear from
all its peers before it votes. It listed them at recovery, from the membership in its snapshot, before
it had applied its log. The founder of the control shard starts as the only member, so it had no peer
to wait for. It was elected with the lagging replica, on an old disk, and the shard never had a
leader again.

A replica now applies its committed log first. The regression test is
`founder_without_witness_waits_for_voters_that_only_its_log_names`; it fails without the fix.

By reasoning, not tested: a copy so old that its own log names none of the current voters, such as one
of the founder before the cluster formed, still has nobody to ask if its witness is missing too.

## Two more bugs

At 002f2dc, with single replicas retired, seeds 0 to 199 found all eight. The last two test the stricter
[`finish` check and the witness rollback](simulator.md).

| Bug | Failing seeds |
|---|---|
| acknowledge-before-sync | 74 |
| no-fence | 41 |
| no-read-pin | 28 |
| trim-before-commit | 5 |
| snapshot-without-session-row | 46 |
| vote-with-old-disk | 8 |
| finish-by-old-incarnation | 1 |
| no-wait-for-peers | 6 |

## Bugs that the scenarios did not reach

Six bugs had been planted and never searched for to the end. Two were detected. The other four show that a feature which
a seed uses is not therefore tested: each needs a coincidence that independent faults almost never produce.

| Bug | Failing seeds before | What it needs | Added to the features class | After |
|---|---|---|---|---|
| keep-earlier-chunks | 30 of 200 | | | |
| keep-diverged-hash | 3 of 200 | | | |
| restore-only-last-increment | 0 of 600 | A state of over 16 KiB; smaller ones have at most one increment. | 1,500 small tuples in one shard, in a tenth of the seeds | 9 of 200 |
| ignore-worker-lease | 0 of 2,000 | An agent that is dead for a lease, and no other fault that would excuse the move. | That as a lasting fault | 1 of 200 |
| close-put-for-every-incarnation | 0 of 600 | One tuple of a put is taken and released before the put of another is recovered. | A worker loses one server when it starts such a put, and is killed 1.5 s later | 1 of 200 |
| retention-from-standby-start | 0 of 600 | A trim between the open and the promotion of a standby, and then the limit within one step. | Nothing | |

No seed detects the last one, in a further search of over 2,000 either, so it has left the catalog. The scripted scenario
`r23_promoted_standby_counts_retention_from_the_trim_point_of_the_reply` fails with it.

A lower limit for increments in the test configuration would have been cheaper than 1,500 tuples, but the reserve of the disk
depends on that limit, so the seeds would have tested a system that nobody runs.
