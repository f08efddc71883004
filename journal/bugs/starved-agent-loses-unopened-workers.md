# A starved agent lost the workers that had not opened

**Found by** a model that searched for [restarts under CPU starvation](start-timeout-kills-starved-worker.md), and did not write the agent.

**How it showed.** While 6,400 workers started on 18 cores, some agents sent no heartbeat for 10 to 19 s, and up to 47 unopened processes moved. An agent at idle priority
beside four busy processes shows the same: its sleeping worker starts again on another agent.

**Cause.** A shim renews the lease for an agent that is dead, stopped or hung, but deliberately not for a starved one, because that adds load. An open worker renews by itself. Nothing
did for the others.

**Fix.** Until the worker has opened a handle, its shim also renews if the agent has been runnable for 2 s without completing a round. The worker of the idle agent then stays.

**Cost.** One thread and one connection for each such shim.

**What remains.** The benchmark still moved 46, 0 and 22 unopened processes in three runs. Their shims were presumably starved too, or not yet started. Such a machine is silent for the lease, and
cannot be told from a dead one. In the third run, one successor completed its `open` between the tick that found it expired and its placement, and so restarted twice.

**Test.** `starved_thread_hangs_for_a_worker_that_has_not_opened`.
