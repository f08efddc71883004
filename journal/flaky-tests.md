# Tests that failed once

Each of these failed a full run, or a run of the fault harness, and passed when repeated. Most were faults of the product.

| Test | Cause | Fix |
|---|---|---|
| `standby_of_a_job_file_takes_over_from_a_lost_rack` | Found by reading, and reproduced in a unit test; the failed run left no logs. If most machines were ever silent after one had died, that one was never suspected in the term. With three agents, one stall of 1 s suffices. The test has a lease of an hour, and a real job lost only its standbys. | A machine that is still silent 5 s after the others have returned is suspected. Counting from their return with the usual 1 s would promote standbys for stragglers, which a test forbids for 4 s. |
| `any_commands_keep_the_invariants` | Two panics, each in about one of several thousand cases: a branch kept a finished stream whose name a later worker needed, and a lease expiry named a stream in place of its worker. No real client sends either command. | Both are refused. 160,000 further cases passed. |
| `worker_submits_only_detached_jobs` | By reading: `run --resume` listed a running job, which finished before the resume arrived. | It then follows the finished job. |
| `completion` in the fault harness | A dying shim closed its socket before it had killed the descendants, whose `open` then returned an error. | It keeps the socket until they are dead. |
| `gangs_survive_a_node_loss_and_a_requeue`, in one of its first two runs | A sync that waited for a dead machine held a duplicate of a connection. So the closed connection stayed in the shim's `epoll` set, the shim spun and ignored its kill, and the gang never restarted. | Each event disarms its connection, and only an open one is armed again. |
| `session_of_a_child_is_raised_before_its_spawn_returns` | By reading: `setsid` changes the session before the autogroup, so the priority went to the parent's. | It waits until the child has another autogroup. |
| `concurrent_puts_of_many_chunks_drain_a_full_quota`, in 5 of 15 runs under load | A deadlock of partial puts: 59 chunks and no tuple. Reservations counted on all the free space, of which puts without one then used a third. Which change made that order likely is not known. | A further reservation waits unless all of them fit four times. See below. |
| The fault harness, with a failed job `streams` | The harness. It killed one stream in six after its `finish`, so a worker of three streams failed five times in a row in about 1% of the runs, which rightly fails a job. | It omits only the fifth such crash of a worker. One crash for each worker would have been narrower, and a higher failure limit would hide failures that are counted wrongly. |
| The assimilation example | The test. The job could finish before its suspension. | One late cycle waits until the suspension is pending. A first attempt delayed two cycles, and the suspension then timed out instead of saving checkpoints. |
| `test_files_from_before_a_power_loss_are_complete` | The test. It listed the files after the restart, when the worker could have written all of them again. I had first blamed the sync of another test, but no sync could have saved steps that had not run. | It lists them before the nodes start. |
| `simultaneous_reads_of_all_tuples_stay_within_the_memory_limit`, once at a load of 200 | A server had 201 MiB, against a limit of 200. In 12 runs each, this release had 133 to 178 and 0.8.0 had 133 to 176. Without transparent huge pages, 20 runs had 64 to 94, so half of that figure and most of its spread were the allocator's. The one high run was not reproduced. | The test turns huge pages off, and allows 120 MiB: 42 above the median instead of 48. |
| `resume_keeps_the_context_until_an_update_replaces_it`, once at a load of 200 | The worker ran, and `run` exited with 1 without its output. It started a thread for each copy of the output, and ended if that failed, as with exhausted process ids. That gives exactly this result, though the original run kept no error message. 4,246 repetitions on a loaded machine passed. | It then copies in its main thread; `run_follows_its_job_while_no_thread_can_start`. |
| `cleanly_stopped_server_that_is_restored_with_the_rendezvous_directory_blocks`, once under load, and in 0 of 96 repetitions | Found by reading. If the stop of the servers took long enough for an [exclusion](exclusions.md), the current server could not readmit that voter: the restore had invalidated its token, and the retired replica ignored the request for a mark. The first guess, a vote floor in a term without entries after a handover at SIGTERM, was wrong. | The test now prevents exclusions by making the directory of the tokens a dangling link, so it no longer depends on the time of a stop. The block itself is [needed](exclusions.md#a-lost-token-and-a-lost-third-voter): `exclusion_whose_token_and_partner_are_restored_ends_with_the_command_that_status_prints`. See below for a fix that was unsafe. |
| `test_closed_restart_file_is_accepted_beside_a_forked_pool`, once | The test. Its program exited while a daemon thread used a pool. A faster form of it hung in 54 of 158 workers, and in 42 with 0.9.0; the stacks that I read were in the exit handler of `multiprocessing`. | The program joins that thread after its checkpoints. |
| `command_that_fails_on_every_agent_fails_the_job_and_quarantines_none`, once at a load of 300 | From its log and by reading: the leader decided ten times to move the worker, and placed it on the same agent again, because the links of the only untried one were suspected. | A mere suspicion ranks below a failure; `failing_process_tries_an_agent_whose_links_are_only_suspected`. |
| `standby_does_not_wait_on_an_idle_machine_that_misses_most_servers`, once, and in 0 of 72 repetitions | From its log, and reproduced in a test of the router: the agent [reported one of its three bad links for 3 s](bugs/server-evicted-for-the-links-of-one-machine.md), so that server was evicted. | An unanswered probe makes the agent probe the other servers; `agent_reports_a_second_bad_link_within_a_window_of_the_first`. |
| `calls_use_tcp_while_udp_is_blocked_and_datagrams_afterwards`, once at a load of 300, and once beside thousands of jobs that synced the disk | By reading: a call that takes over 200 ms is answered by TCP before any datagram is lost, so the path rightly stays in use, and a second call exceeds the bound of the test. | The test waits for the call that loses its datagram, and then allows none. A second reader found that a first version did not count lost replies. Another finds this one as strict, except that the effect of that one call is not checked. |
| `failures_of_servers_start_no_standby_and_hide_no_silent_machine`, once beside hundreds of other jobs | Reproduced with other pauses: a [former home reported a silence](bugs/former-home-reports-silence.md) while the current ones were paused. | It is told to forget the sender. |
| `server_with_a_slow_disk_is_named_and_neither_leads_nor_reads_until_it_recovers`, once under load | The test. It summed all bytes of the read threads, which with its cache of 1 KiB also read a block for each entry that they apply. In 25 of 32 runs under load that reached the 100 kB of one value, although no read of a chunk log by the slow server exceeded 4 KiB. | It checks the longest read from a chunk log, once that server has applied the chunks. |

A test that fails with a temporary cluster now prints the end of each node's log.

## A retired replica must not answer for a mark

2580a78d let a retired replica answer the request for a mark. That passed 24 of 24 runs, the tests of replication and 800 seeds, and was reverted after a review by reading. The mark also proves that no other copy of the
requester has announced itself, and a replica that was retired for an old disk has the marks of that disk:

1. C dies, B excludes it, and A is backed up.
2. A copy of B redeems the token, announces itself to A, and commits a write with it.
3. A is restored, and the copy proves it old.
4. The copy stops, and B and C start. A answers, B readmits C, and they elect a leader without that write.

Refusing after a rollback is safe, but excludes the case of the test. The model and a scenario now cover that sequence.

## The deadlock of partial puts

| Change | Runs that did not end within 45 s, with 8 to 10 at once |
|---|---|
| My first guess: a new server has a plan in which it stores nothing, and so reserves nothing. Removed again. | 4 of 11 |
| Further reservations only while all fit four times | 2 of 30. Both had made progress. A request that its client had abandoned was probably granted later, and then blocked the others for 60 s. |
| And a request drops the earlier ones of its incarnation | 0 of 32; the longest took 18 s |

The price is that puts of several chunks take turns on a nearly full cluster, and a paused one delays the others by up to 60 s. It is no proof: the one reserved put still shares the
space with unreserved ones, which other shards admit. Only a reservation for every put, or one that every shard knows, would be.

## MPI between emulated Slurm nodes

UCX takes nodes with one kernel for one host, and its shared memory fails across PID namespaces, with System V segments too. With TCP alone, every member hung in its first `MPI_Finalize`, a
[fault of MPICH 4.0.2](gangs.md). The scenario therefore links the model with a replacement that only tells the launcher. The example's own test uses the real one.

## A closed worker whose standby never ran

`closed_worker_gets_a_standby_only_when_it_dies_whatever_its_agent_does` failed once, at a load of 300: no standby started after the kill beside a hung agent. The job had only the output of its first assignment, and no
standby had exited. The test took the first process with the name of the worker, and a standby that a loaded machine starts has that name too. So it probably killed such a standby after its end, and never the worker.
That is inferred: 24 copies on four cores only timed out. The test now finds the worker by its pid.

The failure then hung for ten minutes, because the report of a failed test opened the log of an agent, which this test replaces by a FIFO. It now skips those.

## A held copy of the wrong checkpoint

`test_marked_set_beside_a_script_without_calls_survives_a_lost_machine` once restarted at step 0. It kills the machine once `process inspect` shows a held checkpoint, which a marked set becomes over 2 s after the resume.
In that run it did so within 0.25 s. The first checkpoint has a held copy too, with the same sequence, and the suspension had followed it by 0.1 s, so its report was probably late. 48 further runs passed.
The test now waits for that copy to appear and to vanish before it resumes.

## A crash loop beside other writers

`test_crash_loop_with_three_checkpoints_fails_its_job` once reached its timeout: its 15th incarnation waited for the sync of the machine's file systems, which other tests had filled. Its program writes no
output that matters, so it now turns that sync off. The timeout is unchanged.

## Two workers on one agent

`drained_agent_hands_over_its_workers_and_takes_new_ones_once_activated` once failed before its drain, while the host withheld half of the processors: both workers had started on one agent. The links of the other were probably
suspected at that instant, and the placement ranks that above the number of processes. My first guess, a silent agent, was wrong: new workers do not avoid one. Each agent now has one slot and one spare slot, so the start has only the placement that the test assumes. Its workers now move to spare slots, and it no longer shows that workers spread over agents with free slots.
