# Producers passed their deadline at a disk quota

**Found by** a model that ran the tests of the command line, with 20 threads on 32 cores under a load of about 130.

**How it showed.** In `hundreds_of_producers_wait_at_the_disk_quota`, 191 of 300 producers of 1 MiB tuples waited 120 s for a chunk shard, and failed. The
consumer then timed out.

**Reproduction.** The whole test on one core beside one busy loop, which left it about a third of that core. In two runs, 251 and 234 producers failed. The consumer took tuples
throughout, so it was a slow drain and no stall.

**Causes.**

- Refused puts had no order. On one whole core, the median put of 16 kB tuples took 7 s, and the slowest 99 s.
- The repetitions of 300 producers took the processor from the consumer. Each carried its payload, and only chunks backed off beyond 250 ms.

**Fix.**

- A claim states how long its put has waited. At `High`, a shard holds back a backlog put while older ones wait. Only a lack of room adds a put to that queue, so it ends after the pressure.
- A refused put is repeated as a probe without payloads, under its own request id.
- Slow refusals also lengthen the backoff of small puts and of demand queries, but only to an eighth of the wait. A pipeline with short waits repeats as often as before.

**A wrong guess** was that the payloads were most of the load. With the queue and the probe alone, the drain on one core was no faster: the wakeups for 3,000 small requests
each second cost as much.

**A first version was unfair between shards.** Each shard admitted 1 MiB at a time, and older chunks backed off longer. So 100 producers accumulated on two of twelve
shards, and one put was overtaken by 634 and 751 of 1,130 in two runs. A shard now admits a third of a long queue at once, and the backoff of a chunk does not depend on its age.

**It also kept the order at `Normal`.** A model that tested it, and did not write it, emptied the disks under 250 producers of one key. Their queue took 36 to 38 s to pass, against 4 s
in 0.4.0, and a `tuple put` on that shard failed meanwhile. `refused_puts_delay_no_other_once_the_pressure_is_normal` failed for that version.

| The slowest put of the test, with one core for each run, and all six runs at once | 1 MiB | 16 kB |
|---|---|---|
| Before | 92, 97, 99 s | 34, 44, 45 s |
| After | 58, 62, 64 s | 25, 26, 41 s |

**Cost.** The wire format. A put that has waited takes one more round trip. At `High`, a shard admits its queue at a third, or at least 1 MiB, for each repetition, and a producer that crashed
in it delays new puts for 2 to 10 s. On an overloaded server, a put that has waited long learns of a blocked consumer up to 4 s late.

**What remains.** The test needs about 90 s of processor time. With a third of a core the first version still failed, for 183 and 11 producers. Puts that pass by demand on a shard that stays `Full` have
no order: an older one may not be the one that a consumer needs.

**Tests.** `new_put_does_not_overtake_a_refused_one_under_any_leader`, `refused_chunks_are_admitted_in_the_order_of_their_waits`,
`long_queue_admits_its_oldest_third_at_once` and `refused_chunk_is_sent_again_only_after_a_successful_probe` failed before. `crashed_producers_delay_the_next_put_briefly_and_no_covered_put` limits the cost.

**Since then,** [a queue without polling](../reservations.md) has replaced the probes and the backoff.
