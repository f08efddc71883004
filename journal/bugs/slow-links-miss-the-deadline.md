# A slow link delays a call or a second recovery beyond 60 s

**Found by** the models that wrote the code, in benchmarks and in the fault harness.

**How it shows.** A worker that reads 16 MiB at 1 Mbit/s has not completed the call after 60 s, and stays beside a free machine. With checkpoints of 16 MiB at 2 Mbit/s, a process
that loses its machine after 35 s and again 20 s into its replay has made no new call 60 s after the first loss. Both pass without the limit.

**Cause.** [A slow machine keeps its workers](blame-kills-healthy-workers.md), because a move rolls back a survivor. In the second case no checkpoint can leave its machine in time, so
each successor replays the whole log.

A machine that drops all large packets is different: its worker moved after 12 s. The call of 61 s that was once seen there [had another cause](blame-kills-healthy-workers.md).

**Open, and not attempted.** Moving the worker would break the stronger promise. The second needs more bandwidth than the link has, or a pause of the program until its checkpoint is held.

**Tests.** `test_throttled_worker_completes_its_call_in_time` and
`test_second_crash_on_a_slow_link_is_recovered_in_time`, expected to fail.
