# The progress timeout killed a worker after a pause of its machine

**Found by** a model that looked for survivors that restart, and did not write the supervision.

**How it showed.** A machine was paused for 7 s under `--progress-timeout 5s`. Its worker continued, completed calls,
and was then killed as hung.

**Cause.** The first renewal after the pause reported the time since the last call with the pause in it. The leader
excused the silence of the machine, but trusted that figure.

**Fix.** A renewal timer that fires over 500 ms late shows that the process was stopped. The session then discounts
the lateness and one and a half renewal intervals, since the pause began at an unknown time after the last renewal. A
worker that is stopped for good is still found by its silence.

**Cost.** Each such pause delays the detection of a hang by up to 3 s more than it lasted. A pause that falls between
two renewals, and so is shorter than 3 s, still counts.

**Test.** `pause_of_the_process_is_no_time_since_its_last_call`.
