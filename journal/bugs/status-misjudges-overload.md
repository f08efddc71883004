# `status` is healthy without any agent, and misnames a saturated link

**Found by** a model that ran 0.9.0 on separate machines, and did not write it.

**How it showed.** While all 800 agents were cut off for 40 s, `status` said `healthy`. For a server whose link was saturated, it advised a check of routes, firewalls and the MTU.

**Cause.** Agents were no part of the problems, because their loss shows as recoveries. Agents that fall silent together cause none. A probe that is overdue behind a queue
and one that a firewall drops are both `Unreachable`.

**Fix.** It is a problem if agents have processes and none is up. The advice names saturation first, and a further problem names the server whose replicas are behind. The two causes of
an overdue probe are still not told apart: a link that drops large packets also passes heartbeats, and also leaves replicas behind.

**Tests.** `test_cluster_whose_processes_have_no_agent_is_not_healthy` and `test_replicas_behind_a_slow_link_are_reported_and_then_replaced`.
