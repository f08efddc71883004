# The recovery estimate omitted the second start and the second lease

**Found by** a model that tested the C and Fortran clients, and did not write them.

**How it showed.** A program needed 22 s to start. Its machine was lost, and its successor crashed near the end of the replay. The recovery
took 66 s, or 76 s if the second machine was lost too. `status` had said that the deadline was met.

**Cause.** The estimate counted the replay twice, and all else once. [That was deliberate](../recovery-deadline.md), but P6 excludes no second crash.

**Fix.** The second crash counts as the longer of start + replay, and lease + start + download + the part of the replay that no holder has.
The schedule keeps that sum within 60 s, unless that would more than halve its replay limit. It then keeps the earlier limit, and `status` warns.
No schedule fits two starts of 22 s and two leases into 60 s, so that case still takes as long, now with the warning.

**Rejected, by reasoning.**
- Doubling every term. A replay saves cheap checkpoints every 2 s, so jobs with large ones and short pauses would get a wrong warning.
- The new sum without a fallback. A start of 15 s would force a checkpoint every 4 s at any cost, and one of 22 s would get the whole replay budget, and miss even one crash.
- Changing only the verdict. A schedule that uses its whole limit would always be reported.

**A wrong first version.** Until the second step has ended, a long first step counts as set-up. Doubled, that reported a program with steps of 15 s.
The step in progress now counts as a later step.

**Cost,** calculated and not measured. One field in wire 8. The replay limit falls by half the start, and by up to 5 s more if the pause exceeds 0.27 s or the
transfer is slow. So the aligned period of 16 s becomes 8 s for a program with such a pause and a start of 3 to 9 s. A process that saves no checkpoint
is reported after 18.5 s instead of 23.5 s, and a lease of over 26 s always is. The pauses of the replay's own checkpoints are still not counted.

**Tests.** `program_that_starts_too_slowly_for_a_second_crash_misses_the_deadline` got no verdict before. `second_crash_repeats_the_start_and_the_lease`,
`max_replay_time_meets_the_deadline_unless_that_more_than_halves_it` and `long_first_step_is_not_reported_as_a_slow_start_during_the_second` limit the cost.
Two scripted tests changed: one has the transfer deadlines of the lower limit, and one discards the report of a step of 21 s.
