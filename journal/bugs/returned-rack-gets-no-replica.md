# A rack that returned got no replica beside a backlog

**Found by** a model that tested [the check of memory](memory-full-shard-moves-without-end.md), and did not write it.

**How it showed.** The only server of a rack returned after its repair. A backlog used 70 to 85% of the memory. Shards kept two of three replicas in another rack, while `status` was `healthy`.

**Cause.** A move that regains a rack counted as optional. It needed normal pressure, which the first large shard ended. The first check of memory refused that shard too.

**Fix.** Such a move may go to a server at `High` pressure, and has the memory bound of a repair.

**Cost.** The returned server can become as full as the other members.

**Still open.** A full server refuses copies, and such a move takes no disk past two thirds. The remaining shards stay in two racks until there is room. Moving the small shards first would help those, and was not tried.

**Test.** `returned_rack_gets_its_replicas_at_high_pressure`. `returned_rack_gets_its_replicas_at_full_pressure` is expected to fail.

**Closed** by [the rack invariant](../rack-majority.md): a lost rack of three keeps its replicas. The test is now `lost_rack_that_returns_full_still_has_its_replicas`.
