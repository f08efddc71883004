# `run` waits for ever for the parent of a cancelled child job (open)

Ended in 0.7.0: see [The worker as the only unit on the control shard](../worker-rows.md). The rest describes the releases before that.

**Found by** a model, as a lead on [deleted child jobs](deleted-child-job-counts-as-success.md).

**How it shows.** A job waits for a tuple of a child job that is cancelled, or that fails after its `finish`. `run` does not exit.

**Cause.** After such an end of a child, [the other jobs run to their end](stopped-child-job-strands-others.md). The parent then waits
as for any tuple that nobody puts.

**No fix was attempted.** The parent is live and may not need the child, so it is not stopped.

**Test.** `tools/known_issues/parent_waits_for_cancelled_child.py` is expected to fail. It covers only the cancellation.
