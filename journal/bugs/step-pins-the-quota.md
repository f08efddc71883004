# A step that pinned the whole quota waited forever

**Found by** a model that examined [a seed of the simulator](../seed-campaigns.md), and repeated it on real servers.

**How it showed.** One process put and took tuples of 1 MB without a checkpoint, under `--disk-quota 256MiB`. After 232, its put waited without end.
The warning advised to take tuples or checkpoint, but no tuple was live, and the program was in the put.

**Cause.** Only the put itself was compared with the quota. The tuples that its process had taken stay until a checkpoint, which can only follow the put.

**Fix.** A put that has been refused for 20 s reports what its process pins, unless a checkpoint awaits its flush. The control leader fails it if no room
is left for it even as overdue, and if it exceeds 7/8 of the quota together with those bytes. The error has the sizes.

**Rejected.** To fail at 7/8 without the wait would fail steps that fit, because a large quota has a smaller reserve. The request for a permit cannot
carry the figure, because a put on a depleted shard sends none.

**Cost.** The wire format. A process that pins 7/8 of a full cluster fails, although a late consumer of the rest might have let it continue.

**Still open.** Several processes that pin the disks together, as in a collective, still wait, and so does one without `--disk-quota`. Those that are blocked
in takes report nothing, and a timeout or a new process may yet wake them. `tools/known_issues/step_exceeds_free_space.py` now has two processes, and is expected to fail.

**Tests.** `put_fails_once_the_control_shard_finds_that_it_can_never_fit` failed before. `put_fails_only_without_room_and_if_its_process_pins_the_quota`,
`admitted_put_ignores_the_late_answer_to_its_quota_check` and `put_waits_for_a_flush_that_frees_the_pinned_tuples` limit the cost.
On real servers the step failed with its cause in all of five runs, with tuples of 30 kB to 10 MB and 2 to 32 threads.

**A regression of the first version.** It compared the pinned tuples with the quotas of the servers of chunk shards alone. With six servers and one chunk shard, a put
that would have fitted failed. A model that tested the fix, and did not write it, found that on real processes. The limit now counts all servers, and that case completes.
If the shards are placed unevenly, a step can therefore still wait.

**Since then,** [the rule for stalls](../stalls.md) has replaced this check and its tests. It also covers several processes, and disks without a quota.
