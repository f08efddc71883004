# Withdrawing the takes of processes that have stopped

## Problem

A blocked keyed take is a waiter in the replicated state of its shard. Only a fence or the control feed removed it, and
nothing waited for either. Each row below was run once on 77f61fe with three servers: block a take, do the action, put a match.

| Action | 77f61fe | Now |
|---|---|---|
| `job cancel`, `process finish` | taken, and freed with the log of the process | stays |
| `job suspend`, SIGTERM to `run` | taken; lost if the job is never resumed | stays |
| `KeyboardInterrupt`, then `close` | taken | stays |
| The deadline passes while all servers are down; the handle is closed; they restart | taken | stays |
| `tuple take` is killed | taken by a random name that nobody opens again | stays |
| `space delete`, then a put | acknowledged, and then deleted | refused |

Reading found two more. `job cancel` exited with 0 and did nothing if another operator had changed the job since it was
read. SIGTERM during the submission made `run` exit while the job could still start.

## Commands

| Option | Verdict |
|---|---|
| The control leader delays its reply until heartbeats report every cursor | It holds replies across leader changes, and cannot tell the user what it waits for. |
| The command reads the feed version, and polls the cursor of each shard | Chosen for cancel, finish and delete. Both reads are confirmed by a quorum. It adds up to one relay interval, 500 ms. |
| Put suspensions in the feed | It changes the stored encoding of the feed and of `ApplyFeed`. |
| Wait for the agents to kill the workers | The waiter outlives its worker, and an agent may be cut off. |
| Send the `Fence` of the next incarnation | One request per process and shard, each answered with a page of determinants. |
| `Revoke`: that fence for a page of processes, without the answer | Chosen for suspended and failed jobs. |

`Revoke` goes to tuple shards only. A fence on a chunk shard frees uncommitted uploads, which is safe only after the control
shard has raised the incarnation. Here it has not, so it would commit a checkpoint whose chunks are gone.

## Handles

| Option | Verdict |
|---|---|
| Send the `Try` of a timeout | It takes a tuple if there is one, and otherwise logs "no match". The replay of a take without a timeout then diverges. |
| Remove the waiter | A delayed copy of the call creates it again. |
| `Revoke` the own incarnation on the shards that have not answered | Chosen. Late copies are refused, and R6 protects the successor from a late `Revoke`. |

That cannot cover a passed deadline, because the shard is unreachable by definition and a C or Fortran program exits next.
So leaders also withdraw waiters: when the connection of the last request closes, and all of them at the start of a term.

| For the waiters that a leader inherits | Verdict |
|---|---|
| A grace period | The puts that the outage held up arrive exactly in it. |
| A grace period in which matching puts wait | Every failover with a dead taker would stall its producers. |
| Withdraw at once, and keep the waiter id in the session | Chosen, and [later replaced](bugs/leader-change-reorders-waiters.md) by the row above. Clients repeat their calls to a new leader anyway. The snapshot encoding is unchanged. |

The cost is one command per term and one per blocked call, where a leader change used to log none. Takers keep their order,
but a put that arrives before the oldest one has repeated its call goes to the oldest that has.

What remains: a client that is cut off from a healthy leader cannot tell it anything, so its waiter stays until the leader drops the
connection, after 30 s. The next incarnation then gets the tuple. A relay [withdraws the calls of its clients](bugs/relayed-take-outlives-client.md).

## A parked taker that waits past its timeout

This is required. The parked attempt may have been handed a tuple in an entry that commits when the majority returns. Logging
"no match" on the home shard would give the call two determinants, and that tuple to nobody. A take that is not parked waits too,
because a timeout must find every candidate shard empty once. The `deadline` bounds both.
