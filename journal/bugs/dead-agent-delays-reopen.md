# A dead agent delays each `open` of its worker by 20 s

**Found by** a model that tested the fixes of recovery, and did not write the code.

**How it showed.** The agent was killed, and its worker opened a name that had had an incarnation. That took 20.1 s (2 of 2 runs),
and 0.2 s with 0.2.0.

**Cause.** Since [a restore waits for its agent](restore-gave-up-on-its-agent.md), each one waited 20 s for an agent that was down. That
suits the recovery from a crash, where the agent has just started the worker, but not a survivor that reopens a name.

**Fix.** The client knows the processes that it has closed itself. Their open waits only 2 s for an agent that is down, which still
covers a restart of the agent. One that runs, and searches or downloads, is awaited as before.

**Rejected, by reasoning.** Counting the 20 s from when the worker first found its agent down still delays the first open.

**Cost.** Each such open takes 2 s, and restores the durable checkpoint, so it may replay more. A name that another OS process of the
worker has closed still waits 20 s.

**Test.** `reopen_waits_only_briefly_for_an_agent_that_is_down`.
