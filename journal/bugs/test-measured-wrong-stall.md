# A test of slow machines failed in a quarter of its runs

**Found by** a run of the whole suite. `job_progresses_while_a_machine_loses_most_packets` reported a restart after a stall of only 8.6 s,
and then failed in 2 of 8 repetitions.

**Cause.** The test was wrong. It allows a restart only after a stall of a lease, but measured the steps of rank 0, between requests for the
status. The lossy worker's put can commit seconds into a call whose reply never arrives, and the other ranks then make one more step.

**A wrong guess** was that the load had delayed the polls of the test. It also failed at a fifth of that load.

**Fix.** Each worker records when its calls return, and the test requires a gap of a lease in the calls of exactly the rank that was
restarted. A second reader noted that a stalled rank also blocks the takes of the others, and that the gap includes the restart itself, as before. In 16 of 16 runs it passed, 15 of them with a restart.
