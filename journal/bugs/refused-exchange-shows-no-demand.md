# A barrier deadlocked on a full shard

**Found by** a model that tested [the fix for expanding stages](expanding-stage-depletes-memory.md), and did not write it.

**How it showed.** Four consumers of a backlog began with a `barrier`, at exhausted memory, and completed 0 of 585 steps. If they had taken nothing before, that also happened without that fix.

**Cause.** An exchange puts and waits in one command, which is refused whole. So no member had a waiter, and no put counted as awaited.

**Fix.** The takes of a refused exchange count as polls. Peers that put and then take in separate calls show no demand either, so a process may also put 64 more tuples than it took before its puts are expanding.

**Cost.** A template for each refused take, for up to 15 s. Each process can add 64 tuples to exhausted memory.

**What remains.** Peers that each put more than that in separate calls, before any of them takes, wait until other takes free memory. No shard can tell them from a stage
whose consumer is late. `peers_that_put_many_tuples_before_they_take_complete_at_exhausted_memory` shows it, and is expected to fail.

**Tests.** `exchanges_that_await_each_other_complete_at_exhausted_memory` and `each_process_may_put_a_few_more_tuples_than_it_took_at_exhausted_memory` in the scenarios of `admission.rs`.

**Since then,** [the share of each tag](../reservations.md) has replaced the limit on expanding puts.
