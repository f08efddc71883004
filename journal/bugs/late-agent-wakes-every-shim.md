# A late agent makes every shim start a thread and connections

**Found by** the models that wrote the code, on a [saturated machine](../saturated-recovery.md#the-collapse).

**Open, and not attempted.** After a quarter of the lease each shim renews the lease of its own worker. One shim could do that for all only if it checked that each other worker is alive and
not stopped, and killed it at the end of its assignment. That is a second agent. Leaving out the shims of workers with an open handle would lose that kill, and a drain would run a worker twice.

**Test.** `test_late_agent_starts_no_thread_in_every_shim`, expected to fail.
