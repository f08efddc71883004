# A crashed worker stayed down, and standbys made it worse than none

**Found by** a model that tested recoveries, and did not write them.

**How it showed.** Each of these lasted as long as its fault, mostly while `status` was healthy.

| Faults | Cause | Fix |
|---|---|---|
| A machine is lost, and then the agent of its warm standby | Only the agent activates a standby. Its shim sent heartbeats all the same, which renewed the lease of a program that waited in `open`. | A shim sends none before the activation. It can then no longer win the election of a paused agent either, where the leader ignored it. |
| An agent is cut off, and one of its workers with a hot standby crashes | The promotion waited for the silence of all workers of the machine, and the lease did not end a process with a hot standby. | An expired lease permits the promotion. |
| An agent is cut off, and another machine is lost | The standby of the live worker kept the only spare slot, because renewals counted only once the machine was heard. | A renewal 5 s into the silence of the agent ends the standby. |
| A worker dies while its shim is paused | The agent learns of an exit, and kills, only through the shim. | The agent continues a stopped shim within 5 s, and kills one that a debugger holds. |

**Rejected.**

- Killing every shim that outlives its worker by some seconds. A shim rightly writes output and syncs for minutes, and a kill turns exit code 0 into a second run. SIGCONT keeps the code.
- Ending a standby at any renewal of its original. A renewal that a server forwards late would end the standby of a dead machine.
- Taking the slot of a standby only when another process needs it. That is a second scheduler, and a hot standby would replay without an end.

My first kill of a shim under a debugger did not help: the agent then blocked in `waitpid`, because the debugger gets the status first.

**Cost.** An agent reads one file of `/proc` for each shim every 5 s. After an agent has been cut off for 5 s, a hot standby starts 5 s after the crash of its worker, instead of running already.

**What remains.** A shim that is frozen by a cgroup without its agent is not noticed.

**Tests.** `regressions/test_supervision.py`, `worker_that_renews_without_its_agent_keeps_no_standby`, `standby_is_promoted_beside_a_renewing_worker_once_its_original_has_no_lease`.
