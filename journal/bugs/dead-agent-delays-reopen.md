# A dead agent delays each `open` of its worker by 20 s

**Found by** a model that tested the fixes of recovery, and did not write the code.

**How it showed.** The agent was killed, and its worker opened a name that had had an incarnation. That took 20.1 s (2 of 2 runs),
and 0.2 s with 0.2.0.

**Suspected cause.** Since [a restore waits for its agent](restore-gave-up-on-its-agent.md), each one starts a new timeout,
however long the agent has been down.

**Open.** The timeout could count from when the worker first found its agent down.

**Test.** [`dead_agent_delays_reopen.py`](../../tools/known_issues/dead_agent_delays_reopen.py), expected to fail.
