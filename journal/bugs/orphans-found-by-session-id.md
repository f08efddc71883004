# After a killed shim, an agent killed the wrong processes or too few

**Found by** two models that tested recovery and unusual environments, and wrote neither.

**How it showed.** An agent that returned after the pids had wrapped killed an unrelated daemon. A child of a worker in
a session of its own survived, beside the next worker.

**Cause.** Without the shim, descendants were found by the session id of the worker. That id is reused once the session
is empty, and a double fork leaves just such a session without its leader.

**Fix.** Descendants are found by two variables that only they have, the socket of the agent and the assignment. The
session counts only if it has such a member, or if the agent has just seen the shim die.

**Rejected.** A cgroup for each worker needs a delegation that users of a batch system lack.

**Cost.** A descendant that has cleared its environment, left the session and lost its parent survives a killed shim.

**Test.** `orphans_are_killed_in_any_session_but_a_reused_session_id_is_not_trusted`, in `tuplelog-agent`.
