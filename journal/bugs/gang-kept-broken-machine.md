# A gang kept a broken machine other than its first, until it was retired

**Found by** a model that tested ensembles of unchanged models, and did not write the code.

**How it showed.** The local disk of the second of three machines filled up, beside one idle agent. All 12 starts of the member included that machine, and it was retired with exit code 0.

**Cause.** A launcher does not say where a rank has failed, so the failure is charged to the first machine. A move replaced only that one, and the leader then found no untried agent.

**Fix.** The leader remembers which machines every failure without progress has included. Each move leaves out at least one of those, and any other agent may replace it. A member is not
retired while such a machine remains and another agent can come. Other gangs stop that search after 8 failures, because a failed job loses nothing.

**Rejected.** Making each old machine the first in turn needs no memory, but cannot tell when all have been tried. Logging the layouts needs a new format; a new leader only repeats some moves.

**What remains.** Without any other agent, or with more broken machines than idle ones, no layout tells a broken machine from a broken program.

**Cost.** A member that blows up restarts up to `machine_count` times more before its retirement, if only one agent is idle.

**Test.** `member_leaves_any_broken_machine_with_one_idle_agent_and_is_retired_only_for_its_own_failure`, for each machine of gangs of 2, 3 and 12.
