# The test of simultaneous reads timed out on a busy machine

**Found by** a run of all tests at a load average of 200, on 32 cores.

**How it showed.** In `simultaneous_reads_of_all_tuples_stay_within_the_memory_limit`, a `read_all` reached its deadline of 120 s. Alone, the test takes 12 s.

**Cause.** The memory limit admits a few of the 60 readers at a time, so the last one waits for all others. The deadline of one call was thus a limit for the
whole test. Nothing had stalled: the warnings at about 30, 60 and 90 s came from fewer readers each time.

**Wrong guess.** The waits seemed to end in rounds of 30 s, as if a timer freed the memory. That is only the period of the warning.

**Failed reproductions.** On one core the test took 61 s, and 51 s beside eight busy loops of one session. Beside 24 loops, each in a session of its own, it failed as before.

**Fix.** A reader that reaches its deadline opens its process again, if another read has completed meanwhile. A deadline without any completed read still fails the test,
and the bound on the memory is unchanged. The test no longer limits the duration of a single call, so it misses a starved read that a new open cures.
A model that had not written the change read it, and found that a failed reader counted as progress; now only a completed read does.
Before that correction it passed in 348 s on that starved core, with a peak of 141 MB.
