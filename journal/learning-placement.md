# Placement that learns, and hung workers

## Problem

Release 0.1 restarted a failed worker on the same agent. One machine with a stale mount used up `max_failure_count` and failed the
job, with free slots elsewhere. An exit code does not say whether the machine or the program is broken. Only a start on another
machine does.

## When a job fails

These rules were compared by argument; only the last was built.

| Rule | Flaw |
|---|---|
| After failures on 3 agents | Broken agents are empty, so "least loaded" prefers them. One broken rack fails the job. |
| After failures on agents that run other workers well | Running workers outlive the mount that they started from, so that proves little. |
| After failures on every agent | One broken rank would start 800 times. |
| On 8 agents or on all, avoiding quarantined agents and failed racks | A broken rank takes 9 failures instead of 5. |

If a tenth of the machines are broken and none is known yet, seven more bad choices in a row have a probability of 1e-7. In the
service tests, 1,000 processes finish on 40 agents of which 20 are broken, and exactly those 20 are quarantined. On real processes, a
broken command fails its job after 6 starts on 3 agents, and after `max_failure_count` starts on one.

Details that the simple rule needed:

- A quarantine binds only the job that caused it. Otherwise one user's typo blocks the recovery of another's job.
- A broken program quarantines every agent, and would then wait. So a process takes a quarantined agent if no other exists, and
  failed processes go before the rest of their queue.
- Each agent but the last adds one failure to the limit. Otherwise the first real crash after a broken machine fails the job.
- The first failure restarts in place, which is the fastest recovery from a single crash.
- A failure after `open` is judged when the next incarnation reports its frontier. A program that crashes now and then, but makes
  progress, therefore quarantines nothing.
- A fault that the agent reports is no failure, but a mistyped directory gives that on every agent. It counts until the job has run.

## The leader decides

Placements and failure actions are now commands, so the policy is not part of the stored format. That costs one more commit before
a process starts on another agent. A restart in place is still one commit: the leader predicts the failure count and logs its action
with the exit. Deciding after the exit had applied would have started a worker only to kill it.

## Hung workers

Shards see calls, but the time since the last call of a process would need a query of every shard, and a watch outlives its call.
The session knows it exactly, and already renews its lease every 2 s from a background thread, so the renewal carries it. A stopped
worker sends nothing, so silence counts too: only after a whole lease, and only while its agent is heard. Without the second
condition, a dead machine would be charged to the program.
