# A starved agent did not report its isolated workers

**Found by** an hour of the fault harness with seed 117 and `--standby`, in which a call took 71 s.

**How it showed.** Workers that were cut off while their agent was not stayed on their saturated machine for the whole fault.
`tuplelog-faults run --seconds 10 --seed 1 --only cut-workers-but-not-agent` repeats it on 2 cores beside 4 busy loops.

**Cause.** An agent dropped the isolation signals of each interval in which it had waited for a processor. That dates from when
[blame alone moved workers](blame-kills-healthy-workers.md). A stall also began again at zero if the agent read a signal over 1.5 s after the last.

**Fix.** The agent reports every signal. A worker signals only while its call is stalled and no server has answered since one failed, and it moves only
after a lease of that. A stall ends after three reports without a signal, however late they are. One signal adds at most 1.5 s, so a pause of the agent
cannot join two short stalls into a lease.

**Cost.** A worker that gets no message from any server for the lease now moves on a saturated machine too.

**Limit.** From reading the code, the leader still confirms no blame if the reports of the agent are further apart than the confirmation time.

**Tests.** `sample_of_a_starved_agent_has_its_isolated_workers` and `late_signal_continues_a_stall_and_missing_signals_end_it`. In one run each, the command
above had a call of 72.5 s without the fix, and none over 16.0 s with it. With `--only lose-packets` on one core beside 30 busy loops, the checker found no violation.
