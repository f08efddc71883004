# A late copy of a drain undoes the activation of an agent

**Found by** seed 4000000013 of the simulator, [beside an unrelated change](../tuple-size.md). A scenario has since shown the mechanism; real servers have not.

**How it shows.** An agent drains again after `node activate`. Another `node activate` ends that.

**Cause.** The router repeats an unanswered `ChangeAgent`, and the control shard applies each copy in the order of its arrival.

**Why it is open.** A late copy has the same contents as a second `node drain`, so no leader can refuse one and accept the other.

| Design | Why not |
|---|---|
| A revision in the request, as `ChangeJob` has | It is the right fix, and needs a new wire variant and a stored revision of each agent. |
| The leader remembers the ids of recent requests | Each client counts its ids from 1, and a copy mostly follows a change of the leader, which would forget them. |
| `node drain` sends only one copy | That one can be late too, after the operator has repeated the command. |

Copies on one connection keep their order, and a server that has lost its leadership refuses them. So on real servers the first copy must wait on an earlier connection to a server
that leads when it reads it.

**Test.** `late_copy_of_a_drain_does_not_undo_the_activation` is expected to fail.
