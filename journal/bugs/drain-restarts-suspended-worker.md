# A drain started a process again that had called `suspend`

Found by a model that tested the operator's tools, and did not write them.

**How it showed.** A rank was closing its files after `suspend`. `node drain` moved it, and the new worker logged calls and blocked on its stopped
peer until the timeout.

**Cause.** Two of the four ways to end an assignment did not check for that state, and one knew only the default handle.

**Fix.** All four use one predicate. A drain leaves the worker until it exits, and `process restart` stops it without a successor.

**Cost.** A drain waits for that exit.

**Test.** `worker_that_has_called_suspend_is_not_started_again_by_a_drain_or_a_restart`.
