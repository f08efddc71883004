# A job event gets the time of the restart

A known issue of 0.3.0, recorded by a model.

**How it shows.** If all servers die just after a job event, `job events` shows it with the time at which they returned. No decision depends on that time.

**Cause.** Commands carry no time. The leader proposes `SetEventTimes` at its next tick, and a new leader stamps the events that are left.

**Open.** No fix was tried, and `job_event_keeps_its_time_across_an_outage_of_all_servers` is expected to fail.
Proposing the time earlier only narrows the window. To close it, every control command that can cause
an event would have to carry the time.
