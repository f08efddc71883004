# A drain, or a suspension and resume, started a successor beside the live worker of a dead agent

**Found by** a model that tested supervision and recovery, and did not write them.

**How it showed.** Only an agent was killed, and its machine was drained 12 s later. Both workers ran for 19 s, and the result of the finished job had 244 lines instead of 150.

**Cause.** Only an agent killed a worker whose assignment had ended, and the scheduler did not wait for that.

**Fix.** A shim that speaks for its agent asks the control leader about its assignment once a second, and kills the worker when that has ended. `DescribeStandby` already answers that question with a confirmed read, so servers
of release 0.9.0 answer it too. The scheduler places no waiting process while it hears such a shim. That lasts at most one lease after the end of the assignment, since a shim of 0.9.0 never kills.

A drain ends an assignment and starts the next in one command, so the shim could not learn of it first. It leaves such a worker alone until the agent is back or the shim is silent.

**Cost.** One read of the control shard per second for each worker of a dead agent. Its successor starts about 2 s later.

**Tests.** `test_successor_does_not_run_beside_the_worker_of_a_dead_agent` and `successor_waits_for_the_worker_of_a_dead_agent_until_its_shim_is_silent_or_for_one_lease`.
