# A catch-up can lose all that it has copied

**Found by** a model that reviewed the design of 0.9.0 by reading, and did not write it.

**How it showed.** In a test of the replication crate, a leader that took 70 s to serialize its state made the follower free its payloads and copy them again.

**Cause.** An import expires after 60 s without an invitation or an offer. A leader sent neither while it serialized. Only invitations renewed the slot of an import, and one without a slot was ignored.

**Fix.** A leader invites every 4 s while a requested snapshot is not ready, and starts it as soon as it has a free export. Before, a follower that waited for one listed all payloads four times a second.
Offers renew the slot, and an invitation without a slot postpones the expiry.

**Test.** `copy_keeps_its_payloads_while_the_leader_serializes_for_over_a_minute`.
