# A worker on a lossy machine moved less than a lease after its last call

**Found by** the test suite, once, at a load of about 260: `job_progresses_while_a_machine_loses_most_packets` saw a restart after a stall of 9.965 s.

**Cause, by elimination.** That run kept no details. In 36 traced repetitions the gap was 10.4 to 20 s, so none failed. A reported stall of a lease
implies such a gap. The only other rule that applies there moves a silent worker whose agent cannot reach the control leader. It counted from the last renewal that
arrived, and the worker can complete calls for a whole interval after that one without missing any.

**Fix.** That rule waits for 1.25 leases. The limit of the test is unchanged, and its failure now prints the times of the last calls.

**Not excluded.** A report of a stall has no time of its own, so TCP could deliver it long after the call has completed. And a call is no renewal,
so calls could complete while every renewal is lost. Neither was seen.

**Cost.** 2.5 s more, for a worker that dies on a machine whose agent is cut off from the control leader only.

**Test.** `silence_on_a_cut_off_machine_counts_from_the_first_missed_renewal` fails without the fix.
