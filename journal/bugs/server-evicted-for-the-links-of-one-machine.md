# A server was evicted for the links of one machine

**Found by** one failure of `standby_does_not_wait_on_an_idle_machine_that_misses_most_servers` in a full run. 72 repetitions passed.

**Symptom.** A machine lost its links to three of five servers. One of those was evicted, and the machine was blamed only 5 s later.

**Cause.** An agent probed one server a second. If two good servers followed the first bad one, its report had a single bad link for 3 s,
which is the confirmation time. For a single link the server is the cheaper choice, unless the machine is empty, and this one had
just received a standby. The failed run has no record of the probes; its times match this, and a test of the router reproduces the report.
Release 0.9.0 has the same order of probes.

**Fix.** While its oldest unanswered probe is 1 to 2 s old, an agent sends empty probes to the other servers in its free ticks. A first version
took the sample of a lost heartbeat for an echo, and skipped a bad home server. Among many servers these few probes can still miss the second bad link.

**Cost.** By construction, at most one empty probe in each tick of that second.

**Test.** `agent_reports_a_second_bad_link_within_a_window_of_the_first`. Without the fix, a single link is reported for 3 or 4 s in 10 of 100 cases
with three bad links, and in 30 of 100 with two.
