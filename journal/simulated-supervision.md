# Agents, lasting faults and replica audits in the simulator

## Problem

The simulator restarted workers itself, so jobs, leases and assignments never ran in it. It checked progress only after every
fault was healed, had its own copy of the server's dispatch and its own oracle, and never looked at the state of a replica.

## Decisions

**Survivors.** Asking the control shard whether a lease had expired would check it against itself. The simulator instead adds up
how long its own faults may have silenced both a worker and its agent, and excuses a replacement only after half a lease. Three
planted bugs show how sharp that is, each over seeds 0 to 149:

| Bug | Failing seeds |
|---|---|
| An epoch starts again after its exit report | 64 |
| An old list kills the restarted worker | 7 |
| The lease of a worker is ignored | 1 |

The last is rare because it needs an agent that is down for a whole lease with no partition meanwhile.

**The checker instead of the oracle.** It adds fencing, restored checkpoints and early timeouts. It runs at the end, so a tuple
that is taken twice first shows as a stuck job; the checker therefore runs on failed runs too, and its finding goes first. Its
templates cannot express a wildcard tag with two bound integers, so that one template is checked on one of them.

**Lasting faults** start once the cluster is fully replicated again. Earlier, the fault would not be that of a minority.

**Replica states** are hashed at each engine report, by shard and log index. 500 seeds made 432,000 comparisons.

## What the seeds found

- A worker was killed in `finish`, its agent restarted it, and then the `finish` committed, so the new worker was killed. That is
  correct, and the check was wrong.
- A shard blocked for good after an old disk and two power losses on all servers. The old replica was retired as if its contents
  were corrupt, so its peers waited for its last entry. Retirement as a rollback, which counts only committed entries, had been
  written by the time this was traced.
- Workers that were cut off without their agent never moved. The simulator did not pass their signal to the agent.
- A full disk stalled the job in 6 of 13 runs, each with as many servers as replicas. The replicas have nowhere to go, and puts
  wait rather than continue on fewer copies. [Remaining stalls](remaining-stalls.md) has the fix.
- After five kills without progress the scheduler moved a process, but decided so only once the next worker had opened. It
  thus killed a healthy worker, in about 1 of 1,300 seeds.
- A `finish` committed just before the workers of its machine were cut off. The worker waits for the reply, so the job stays
  `Running` until the link returns. Killing it would lose whatever it does after `finish`, so its agent now relays the call.
