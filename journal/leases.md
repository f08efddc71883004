# Leases and failure counting

## Problem

A rack must be recovered in 15 s, of which the lease is 10 s, and 8,000 agents with 64,000 processes
must never expire falsely, through a change of the control leader too. A false expiry is safe (the
old incarnation is fenced), but 64,000 of them restart the whole job.

Figures are from the service's test harness (virtual time, no network, release build unless noted),
on one core of a shared 32-core machine, single runs.

## Where leases live

| Option | Cost | Verdict |
|---|---|---|
| Log each renewal | 36,000 commands/s (72,000 holders every 2 s), by arithmetic | not built |
| Memory of the leader; log only expiries | no log traffic; a new leader must grant full leases | chosen |

The price: when the dead rack held the control leader, the lease starts at the election and not at
the last renewal.

A deadline heap was considered for expiry and not built. A scan of the agents every 100 ms takes
0.25 ms with 8,000 agents (0.25% of a core), visits processes only for silent agents, and makes "how
many are silent" free. A renewal is one hash insert. A poll that returns 8 assignments takes 5.7 us.
Twenty virtual seconds of the full cluster take 0.48 s, the harness included.

On a real local cluster, the three workers of a killed agent were live again on the other agents
after 10.4 s (debug build, one run).

## Three ways to expire everyone by mistake

Each has a test. The first two were checked by removing the mechanism and seeing the test fail.

1. **The leader was stalled.** Renewals sit unread in its sockets while the wall clock advances.
   Silence is measured on a clock that advances by at most 300 ms per reading. Granting everyone a new
   lease after each stall was the alternative; a leader that stalls every few seconds would then
   never expire anyone.
2. **An outage ends.** After all agents were cut off, the first to return would get the processes of
   those that return a second later. Without the rule that process leases restart while no agent is
   heard, 40 of 40 processes were restarted in the test; with it, none.
3. **Most agents fall silent.** Their lease doubles. Suspending expiry altogether was rejected: after
   a restart on other hosts the old agents never return. "Most" is strictly more than half and at
   least two, so one agent of two, and N old agents beside N new ones, get the ordinary lease.

## Scheduling inside the state machine

The leader decides only who is lost. Slots are assigned in `apply`, from an ordered set of free
slots, so no assignment is ever in flight and none can be made twice. The cost is that a process can
be given to a dead agent whose lease has up to 2 s left. It moves again when that agent expires,
without a second lease, because the process is already silent. Submitting 64,000 processes to 8,000
agents takes 159 ms in one command.

## Counting failures "at the same sequence number"

The control shard sees no calls, so at an exit it cannot know where the worker failed. Counting the
failure at once is wrong: with a limit of 3, failures at calls 7, 7 and 8 would fail the job. The
newest failure is therefore provisional until the next incarnation reports its frontier, which costs
one extra start of a worker that is truly stuck. A worker that fails before `open` made no progress
and is counted at once.

Kills from outside weigh 1/50. At 0, a worker that the OOM killer ends at the same point would restart
forever. At 1, an operator who kills a blocked worker five times would fail the job.

## Memory of finished names

The limit is 256 bytes per name. The estimate for a plain `BTreeMap` was 190; the measurement after
100,000 processes was 270 bytes of resident memory (leader's leases and feed included); the
estimate had left those out, and sequential inserts leave B-tree nodes half empty. Dense pages of 256 ids brought it to 210. Snapshots
share the pages, which also cut the capture from 31 ms to 3 ms. Live processes are still copied:
20 to 56 ms for 64,000, at 860 bytes each.

Each `tuple` command is a process with a random name, so one command a second would have left 540 MB after 720 hours. Such a record is now forgotten once 4,096 later
processes of its space exist. Forgetting it at its `finish` was rejected: a repeated `finish` would fail, and `job branch` would miss a `tuple read` during its copy.
