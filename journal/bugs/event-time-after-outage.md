# A job event gets the time of the restart

A known issue of 0.3.0, recorded by a model.

**How it shows.** If all servers die just after a job event, `job events` shows it with the time at which they returned. No decision depends on that time.

**Cause.** Commands carry no time. The leader proposes `SetEventTimes` at its next tick, and a new leader stamps the events that are left.

**Fix.** The leader now runs each command with its own time, and logs the changed rows, so an event and its time are one
commit. `event_has_the_time_of_its_command_on_every_replica` checks that. Proposing the time earlier would only have narrowed
the window.
