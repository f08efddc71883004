# Each log computed its reserves from what the other logs left

**Found by** a model that tested the limits of a cluster, and did not write the code.

**Symptom.** With `--threads 32`, the default on such a machine, producers left no room for a committed checkpoint of 64 MiB in a quota of
256 MiB, or for a first one of 100 MiB in 1 GiB. On a file system of 160 MiB, backlog puts ran into `ENOSPC`. All three never drained.

**Cause.** The capacity of a log was the quota less the other logs, and every level and reserve was a fraction of that. With four chunk logs
they shrank to about a quarter. Each leader could also have one chunk in flight to each log, 48 MiB in all. The tests used at most 6 threads,
which gives one chunk log.

**Fix.** Each log is told the size, the free segments and the maintenance reserve of the others, also without a quota, and computes
its levels from the capacity of the server. The write reserve covers the chunks in flight. Segments and the limit in flight stay per log.

**Failed attempts.** The first version stopped producers at 142 MiB of tuples, where one test needs 170. A tuple log then was `Full` while the chunk
log was not, so it refused the puts and the chunk log did not clean. The two disagreed three times over: each counted its own whole maintenance reserve,
each counted only its own free segments as free, and an idle log's reserve was sized by its files. It is now sized by its payloads.

**Cost.** Tuple shards now refuse backlog puts when chunks fill the server, so a small put can wait where it did not. With 32 threads, puts stop
earlier than they did, since that was the overrun.

**Tests.** `empty_log_has_the_pressure_and_the_checkpoint_reserve_of_its_server`, `producers_leave_room_for_a_checkpoint_on_a_server_with_many_logs`
and `consumer_with_large_checkpoints_drains_a_server_with_many_logs`.
