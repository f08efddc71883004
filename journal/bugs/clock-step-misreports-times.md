# A step of the wall clock gave wrong recovery estimates and event times

**Found by** a model that tested unusual environments, and did not write the code.

**How it showed.** The clock stepped by one hour between the launch of a worker and its `open`. `status` then estimated
3,622 s for a start of 4 s. The times of `job events` ignored every step until the servers restarted.

**Cause.** The two clocks were swapped. The duration of a start was a difference of wall clocks, and the time of an
event was the monotonic time since the server's start, added to the wall clock of that start.

**Fix.** The shim passes the launch time as `CLOCK_MONOTONIC`, in a variable with a new name, so that no client of
another version misreads it. The driver of the control engine gives it the wall clock in each pass.

**Cost.** `seconds_lost` is a difference of event times, so it is wrong for a recovery during which the clock steps. A
worker and an agent of different versions do not count the time before `open`.

**Tests.** `time_since_launch_is_measured_on_the_monotonic_clock` in `tuplelog`, and
`event_times_follow_a_step_of_the_wall_clock` in `tuplelog-server`.
