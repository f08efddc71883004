# A repair raised its own memory limit

**Found by** a model that tested [the memory bound of repairs](memory-full-shard-moves-without-end.md), and did not write it.

**How it showed.** Six servers used 81% of their memory limit, and one rack of three was lost. The repair exhausted all survivors, and a put blocked for over 65 s.

**Cause.** A target could become a tenth of the limit fuller than any member above four fifths. The fill of a member includes the copies of the same repair, so each raised the bound for the next.

**Fix.** That tenth applies only to a member that reports the pressure `full` or worse, or that the shard alone takes past four fifths. Otherwise a target becomes at most as full as a member.

**A first attempt** used only the pressure. From reading the code, it left a shard unrepaired that alone exceeded four fifths, if the target had slightly more other data than the members.

**Cost.** Such a cluster keeps two copies of its tuple shards until there is room.

**A second fix.** If one member was already full, every shard on it still got the tenth, so a repair filled the other survivors. Now only the shard that takes over half of that member's
memory gets it. Any other takes a target past four fifths on account of a full member only if that is draining, or if it holds up every tuple shard of the target already. The last case lets an empty server replace one of three full ones.

**Racks.** If the rest of a rack had no room for the replicas of a lost server, they went to another rack, whose loss then stopped those shards. [The rack invariant](../rack-majority.md) has closed that.

**Test.** `copies_of_a_repair_do_not_raise_its_memory_limit`, `repair_beside_a_full_member_fills_no_other_server`, `empty_server_replaces_one_of_three_that_a_backlog_has_filled` and `repair_may_make_its_target_slightly_fuller_than_a_full_member`.
`shard_that_has_filled_the_memory_of_its_members_is_repaired` had expected servers at 91% to receive the small shards too. Real servers at that fill are never targets, so it now expects that after the backlog.
