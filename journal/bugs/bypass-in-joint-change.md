# A joint change could bypass two of its three old voters

**Found by** a model that read the code of [joint changes](rack-loss-during-move.md). It was not reproduced on real servers, where such a change lasts two commits.

**Cause.** The control leader took the old and the new voters for one set. When two replicas moved at once, three of those five had room, so both full
servers could be bypassed. They then drop the entry that ends the change, which needs one of them. One full and one dead old voter had the same effect.

**Fix.** A leader reports that it is in a joint change. A server of that shard is then bypassed only if every other voter is current and has more room.

**Rejected.** Ending the bypass in a replica whose own membership is joint. One that drops entries has not seen that membership.

**Cost.** One flag on the wire. A full voter can slow the puts of a joint change that another voter lags in.

**Test.** `two_old_voters_of_a_joint_change_are_not_both_bypassed`.
