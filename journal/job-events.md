# The history of a job

## Problem

`run` printed "restarted" without a time, a host or a cause, and only while it was attached. Last night's failures were in the log
of whichever server had led the control shard.

## Options

| Option | Judgement |
|---|---|
| The leader keeps events in memory | They are lost with it, and a rack failure often takes the leader. |
| The leader proposes an event after it has seen the commit | The same gap, only shorter. |
| A time in every command that can cause an event | A dozen commands change, and every new one must remember it. |
| Apply records the event, and the next tick of any leader logs a time for all that lack one | Chosen. No event is lost; a time is late by at most a tick, or by an election. |

The same command carries how long each agent in those events had been silent, so the loss of a machine counts from its last message and
not from the expiry of its lease. A new leader knows that silence only from its election on, and so reports less.

Only the recovery of an interrupted process is an event. Otherwise each resume would add 6,400, and push out the failures.

Since [the log holds row changes](control-row-changes.md), an event gets its time in its own commit.
