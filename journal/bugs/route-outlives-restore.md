# A client kept the route of an abandoned history

**Found by** a model that read [the fix for added servers](added-server-destroys-restore.md). Another reproduced it with real servers.

**How it showed.** A client had learned that a server which was added after a backup led its shard. The backup was restored without that server. The next call blocked until its
deadline of 45 s, although the cluster was healthy.

**Cause.** A router accepts no route with a lower term than that of the leader it knows, and a restore lowers the terms. It forgot a leader only if that refused a request other than a fetch.

**Fix.** It also forgets a leader that refuses a fetch, unless it still claims to lead: a first version forgot that one too, and repeated the fetch without a backoff.
And it accepts another leader of any term once the known one has kept failing for 10 s. The same call now reports the restore after 8 s.

**Rejected.** Forgetting a leader at its first failure. In an overloaded cluster, every stale route would then redirect requests.

**Cost.** A stale route can divert the requests for an unreachable leader until the next query.

**Test.** `route_from_before_a_restore_yields_to_a_lower_term_once_its_leader_fails`.
