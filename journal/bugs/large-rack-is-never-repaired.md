# The loss of a rack with most servers starts no repair

**Found by** a model that tested the planner, and did not write it.

**How it showed.** A rack with four of seven servers was lost. Its shards served with two replicas, and none was rebuilt.

**Cause.** The repair delay counts only silence that most servers do not share. For agents one rack can explain such a silence, but not for servers.

**Fix.** If a whole rack is silent, and most other servers are up, all of that silence counts. The census itself is unchanged, because other decisions depend on it.

**Cost.** A large rack that is cut off for the repair delay is now copied, as a small one is. While one of its servers is up and most servers are silent, nothing is repaired, as before.

**Test.** `lost_rack_with_most_servers_is_repaired_after_the_delay`.
