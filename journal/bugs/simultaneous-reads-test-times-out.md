# A full shard starved large reads

**Found by** a run of all tests at a load average of 200, on 32 cores, and then by a model that read the admission of reads.

**How it showed.** In `simultaneous_reads_of_all_tuples_stay_within_the_memory_limit`, a `read_all` reached its deadline of 120 s. Alone, the test takes 12 s.

**A wrong fix.** The test was changed to repeat such a read if another had completed meanwhile. That loosened a test instead of fixing the system, and would have hidden
the first cause below. The change is reverted, so each read has 120 s again.

**Causes.** Two defects were found. The original run was not traced, so their part in it is not known.

- A shard admitted the refused readers by their ids alone. While twelve readers with lower ids kept reading, a thirteenth was not admitted in 20 s of a scenario, and nothing limited that wait.
- A shard forgot a reader whose repetition was 300 ms late, and the backoff alone takes up to 250 ms. Under load, the shards could thus give their permits to different readers.
  None of those can complete its call, and the permits last for up to 10 s.

**Fix.** A reader that arrives 10 s after the oldest one is behind it. A reader keeps its position for twice its last interval, from 2 to 10 s.
Order of arrival alone was rejected: it differs between the shards, whose memory would fill with parts of calls. That bounded the wait in the scenario, but [not on real processes](repeated-large-reads-deadlock.md), and the rule was changed again.

**Cost.** A refused reader that crashes holds up the next large read of an exhausted shard for 2 to 10 s, instead of 0.6 s. No format changes.

| Run of the test, on a machine with a load of 150 to 570 | Before | After |
|---|---|---|
| All cores, both at once | 14.3, 15.0 s | 16.7, 14.9 s |
| One core each | 23.1, 25.1, 21.0 s | 19.3, 20.3, 18.6 s |
| Both on one core, beside four busy loops: readers that missed their deadline | 30, 31, 27 | 15, 29, 22 |
| One core each, beside 24 busy loops, stopped after 200 s: the same | 0 | 1 |
| `hundreds_of_large_reads_fit_servers_of_one_gibibyte`, one after the other, while the load doubled | 59 s | 75 s |

**What remains.** The test needs 17 s of processor time, and its profile is flat: no function outside the kernel has 2%. With less than a seventh of one core,
the last reader misses its deadline in any order.

**Wrong guesses.** The waits seemed to end in rounds of 30 s, which is only the period of the warning. Each refusal counts up to 1,025 matches, but that is not among the top entries of the profile.

**Tests.** `large_read_is_admitted_although_lower_ids_keep_reading` and `large_reads_keep_their_order_although_a_repetition_is_late` failed before.
`crashed_reader_delays_the_next_large_read_briefly` limits the cost.

## A failure after the tickets

In a full run at a load of about 250, 4 of the 60 readers missed their deadline. The number of waiting readers fell throughout, and 23 other tests took over 60 s
beside it, so it was slow and no deadlock. One of those was the new `repeated_reads_of_all_tuples_complete_in_every_process`, whose 40 readers share the OS process.
That test is now ignored by default. How much that gains was not measured.

| Five pairs of runs, each pair on the same cores, at a load of 300 to 400 | Process ids | Tickets |
|---|---|---|
| Three cores | 12.4 to 18.5 s | 10.3 to 18.5 s |
| One core: readers that still waited after 95 s | 0, 21, 29, 32, 33 | 29, 29, 34, 38, 42 |

So both orders miss the deadline without enough processor time, and the tickets may be somewhat slower then. The test can still fail on an overloaded machine.

## Where the processor time goes

No function outside the kernel has more than about 2%. The need grows as the test slows down: 23 s of processor time in 17 s on all cores, and 40 s in 72 s
with about half a core. So periodic work, such as the repetitions of refused reads, takes a growing share.

| One core for each run, at a load of 130 to 230; the second row ran after the first | Duration | Processor time |
|---|---|---|
| A backoff of 50 ms for each earlier reader, up to 1 s | 25, 27, 29 s | 18, 19, 20 s |
| 200 ms, up to 4 s | 15, 21, 24 s | 11, 14, 15 s |

**The longer backoff was not adopted.** A shard can take a reader for silent after 2 s, and shards that disagree on the order have deadlocked before.
It would need a longer silence timeout, which delays every read behind a crashed one. The first profile had wrongly suggested that the repetitions cost little.

Unchanged, the test passed 20 runs in a row at a load of 130 to 230 on 32 cores, in 11 to 24 s. `hundreds_of_producers_wait_at_the_disk_quota` passed 10 beside them,
in 33 to 77 s, and all tests of `draining` passed 5 times. Both can still fail with a small fraction of one core.
