# No rack has the majority of a shard

**Problem.** A repair, a drain or a shrinking of the control shard could put two of three replicas in one rack. A write was then
acknowledged by that rack alone, and the loss of a rack is the main failure that the system must survive. Five earlier fixes had each
protected one path: `must_keep_rack`, `is_needed_for_racks`, `lacks_racks`, `adds_rack`, and a memory exception in the balancer. Three tests
were still expected to fail.

**The invariant.** While the cluster has enough racks, no change of members gives one rack a majority of a placement that had none.
`Plan::allows_members` states it, and `list_changes` asserts it for every shard of every plan. Placements that include joining members count,
and the voters change only by joint consensus between placements, so it covers the intermediate configurations.

The invariant alone would let a repair add a member that can never replace the old one. So a member *counts* only while its rack has a
minority of the target count, and a shard is repaired until enough members count. That one measure replaced the five rules. It also makes
the return of a third rack a repair, which does not wait for a stable cluster.

## One rack of three is lost

A shard has members in the racks A, B and C, and C is dead.

| Option | A further server fails | A further rack is destroyed | Data on the survivors |
|---|---|---|---|
| Repair to A, A, B, as before | It serves. | Half of the shards lose acknowledged writes. | 1.5 times |
| Wait at A, B | Its shards stop until it returns. | The shards stop, and the last rack has every acknowledged write. | unchanged |
| Grow to A, A, B, B | It serves. | As when waiting. | 2 times |

Waiting was chosen: a failure may cost time, but no acknowledged write. Growing is better while there is room, but it needs survivors
that are under 40% full, both copies at once, and a second meaning for a placement of four members, which a leader now takes for a
replacement in progress. It was rejected by reasoning, and not built. The control shard is small and has five members, so it does keep two in each
remaining rack.

The cost is real with exactly three racks: if a disk dies while a rack is down, its shards have one current copy, and need
`restore --accept-data-loss`. With four racks or more, the repair simply uses another rack.
`test_shards_serve_after_a_disk_dies_while_one_of_three_racks_is_down` is expected to fail.

## Which racks count

- *Those with a server that is up.* That is the old behaviour for a lost rack.
- *Those with a server that is not declared lost.* After a reboot without one rack, `declare-lost` is the only way to start, so an operator would give
  up the protection without choosing to.
- *Those with a server that no operator has drained or removed.* Chosen. A drain of a whole rack was already documented, and it says exactly this. A drain of
  a lost server was ignored, so the control shard now records it in `drained_stores`.

## Wrong guesses

- That counting the members of a placement was enough. `A, B, C(dead), A` has no majority in a rack, but can only shrink to one.
- That the simulator would pass unchanged. Seed 29 destroys the only server of a third rack, and expects full redundancy. Its operator now
  follows the advice of `status`.

**Tests.** `no_history_gives_a_rack_the_majority_of_a_placement` draws up to 60 losses, drains, failed replicas and fills on 3 to 10 servers; 3,000
cases passed. Every other planner test checks the invariant at each plan. `lost_rack_of_three_is_awaited_until_it_is_drained` uses real servers.
