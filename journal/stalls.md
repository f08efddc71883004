# A full cluster drains or names its shortfall

## Problem

No admission can drain every program: a step may pin more than the disks hold, and an atomic batch may exceed the free space. Such programs waited forever.

## Decision

A request whose shortfall has reached no new minimum for 60 s is stalled. The control leader then suspends the job, with the resource and the shortfall, and resumes it
once the capacity exists. [Flow control](../docs/internals/flow-control.md#stalls) has the rules.

- **The suspension waits for no flush,** because a flush needs the capacity that is missing. It is one control entry. The workers later replay from their durable checkpoints, so nothing is lost.
- **A slow consumer prevents it.** Freed bytes alone are no evidence: a consumer that computes for an hour frees nothing meanwhile. So any process of the space that is neither
  blocked in a call nor only polling counts as active.
- **An external process gets an error,** since nothing could restart it. With a `deadline` it keeps waiting, because the program has stated its own limit.

## Rejected

- To suspend the consumers' job too, or only that. The stalled request is the only fact that a server has.
- A wait-for graph. A take can be satisfied by any process, even one that has not started, so a cycle proves nothing.

## Limits

- A worker that computes between polls without a match counts as blocked, and one that loops over a matching `read` counts as active. The second only gets warnings. Counting a repeated
  read as a poll was rejected, by reasoning: it would suspend a slow consumer that reads its settings in each step, whose job drains the cluster today.
- An external consumer that has not started excuses nothing. A test whose external producers waited for a late consumer failed for that reason, and now sets a `deadline`.
- If another program fills the file system, the control log cannot commit the suspension either.

## Tests

The scenarios in `stalls.rs` cover the rules. `tools/testbed/probes/test_capacity.py` repeats a step and a batch that cannot fit on real processes.
