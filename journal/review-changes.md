# Review of the changes after 9409699

A reading of the commits as they landed, by someone who wrote none of them.

## Bugs fixed

The first seven tests were also run without their fix, and failed.

| Bug | Effect | Test |
|---|---|---|
| `write_manifest` built its record before it knew that a new segment starts. That record lacked the end of the old segment, and replaced the correct one. | The next start took every entry in the old segment for lost, and retired those replicas. With one replica the server refused to start. | `manifest_that_does_not_fit_in_its_segment_keeps_the_entries_there` |
| `confirm_trust` put "trusted" into the witness with the next frame written, which could precede the frame that retires an old replica. | After a crash between the two, that replica was trusted, and could vote after 1 s. | `witness_does_not_vouch_for_a_log_before_an_earlier_retirement_is_durable` |
| A server took its first map from any control leader, a deposed one included. A log whose replicas are all retired is trusted as soon as it has a map. | A replica that the old map lacks could be created empty under its old id. The test covers the confirmation, not this whole interleaving. | `server_gets_its_first_map_only_from_a_confirmed_leader` |
| A repeated `put_and_take_each` had to pass the admission of puts, although its put is dropped. | A recovered process could not take from an exhausted shard. | `exhausted_cluster_admits_the_takes_of_a_replayed_put_and_take_each` |
| The wait of `put_and_take_each` for a tuple counted as the latency of its server. | Halo exchanges made healthy servers look slow, so calls went through relays. | `takes_that_wait_for_a_tuple_do_not_make_a_server_slow` |
| The background thread of a handle waited on a condition variable of `parking_lot`. Also in 9409699. | Memory corruption in a forked child; see below. | `test_child_of_a_fork_is_unaffected_by_the_waiting_threads_of_its_parent` |
| No random storage test wrote a manifest within a segment. | The first bug passed them all. With such manifests, four crash tests find it. | the model in `tests/log/model.rs` |
| The signature cache waited for a global lock. | A child that is forked at that instant would hang in every handshake. Found by reading. | `cache_that_stays_locked_verifies_every_signature` |

The fourth and fifth arose where two changes met: each was right for the operations that existed when it was written.

### The forked child

The audit once saw all 64 takers of one forked client stop, without a warning. Nothing in the logic of parking or hints stops all
takers at once, so the suspect was the process. `parking_lot` links each waiting thread into a global table, through memory on
that thread's stack. A child inherits the table without the threads, and glibc gives their stacks to the child's new threads.

The parent made one call on each handle and forked. The child opened 32 or 64 processes on threads.

| Build | Handles in the parent | Forks | Child crashed or hung |
|---|---|---|---|
| release wheel | 0, 2, 16 | 360 | 0 |
| release wheel | 64, 65 | 360 | 26 |
| with debug assertions | 65, 100, 128 | 240 | 239 |
| the same with `std::sync::Condvar` | 65, 100, 128 | 240 | 0 |

The first 36 forks all passed, which nearly ended the search. Most crashes were in rustls, far from their cause. Whether the audit's
parent had open handles at its fork is not known, so that stall is not shown to be this bug. Other locks of the client are still
those of `parking_lot`; they enter its table only while they are contended.

## Suspicions that were wrong

- A parked attempt cannot take a second tuple: the next attempt cancels it in the log, and a fence does too.
- A `put_and_take_each` that is partly applied is completed once. Its chunks commit before any part, and a shard has both halves in one record.
- A relay gains its client no role: it carries only `Call`, after the bounded decoding. Its memory is bounded by a budget and by the TCP user timeout.
- The signature cache skips only arithmetic, keyed by the issuer's key. Expiry, names and usages are checked in every handshake.
- `SmallVec` limits what it reserves for a claimed length, as `Vec` does.
- A skipped frame cannot resurrect a replaced entry, even across a snapshot or a recreated replica: log matching gives the term rule.
- Payloads that a catch-up discards were released by a committed entry, because both kinds of shard allocate their ids in order.
- No change frees the chunks of an unfinished put. Their bound is documented and tested instead.
- Every new log command and operation is appended to its enum. The page length of `IdMap` and the index entries are not in a snapshot.

## Changes to tests

| Change | Verdict |
|---|---|
| Simulator: data may be destroyed beside a damaged disk, by replica | Stricter: it allows more faults. Only an old disk may retire a store, and only an I/O error may stop a server. |
| Simulator: retired replicas | New. It accepts the retirement of any replica that a damaged log had at the time, so "no intact replica is retired" claimed too much. The page now says what is checked. |
| Simulator: `finish` | Stricter. A planted bug confirms it. |
| Simulator: `RollBackWitness` heals the network for 1 s | A new fault, within the documented assumption. No earlier fault is narrowed. |
| The corrupt log of a real server keeps its store id | As strict: it needs a rebuilt copy and a healthy cluster after each server, and every item at the end. |
| Three replication scenarios wait for the failure of the replica | As strict: the assertions about leaders and votes are unchanged. |
| A damaged last frame is `Corrupt` | As strict: the open still fails. |
| `corrupt_snapshots_of_different_shards_on_every_node_lose_nothing` stopped its load before a move | Weaker. The loaded case is back, with `--ignore-retired-replicas`. Without that option it may block, as documented. |
| The catch-up within a quota waits for full replication, not `healthy` | A new test whose condition was wrong, because a full server is never healthy. It still takes every item after another server is killed. |
| The fault harness has a new fault and a check of replaced incarnations | Stricter. The new fault is an outage, rightly: two of three replicas are down. A seed now gives another schedule than before. |
| The checker's clock uncertainty | Unchanged at its default of 0. |
| Benchmarks wait for their channels to finish | As strict: the checks are unchanged, and the driver no longer causes the rows that `churn` counted. |

## Changes to benchmarks

Each of these improves a figure without a change to the product, so such figures are not comparable with earlier ones.

| Change | Verdict |
|---|---|
| Open-loop phases by the golden ratio | Fair: the same rate, without the generator's own queue. In the changelog. |
| Workers exit 1 s after the interval | Fair: a mass exit is no part of the fault. Documented. |
| Servers have 7/16 of the cores; agents have no huge pages | Tuned for one machine that stands in for many. Documented. |
| 400 workers in a generator | Fair: the clients of the peers have as many threads. |
| A timerfd paces a worker that has a process to itself | Fair: it lowers only the cost of the load. |
| The storm starts after 10 s | Neutral: the steady interval is shorter. Documented. |
| `capacity` builds its indexes before the load | Its p99 no longer includes the builds. Their pause is a figure of its own. Documented. |
| The rate of `soak` comes from step counts, warm-up included | A correction: killed workers were not counted. Documented. |
| `ocean` uses `put_and_take_each` | A change to the example, for both sides of the comparison. |

## Left as it is

- A taker that is parked on a shard without a majority waits for that shard, even if others have tuples or its timeout passes.
- `router.rs` (460 lines) and the simulator's `server.rs` (480) have outgrown one job each.
- `duplicates` lists nine new pairs. All are test set-up or signatures.

The simulator passed seeds 700000 to 705999 after the first five fixes, and 710000 to 718999 at e21dae9, which also has the
vote floor of retired replicas.
