# A checkpoint that a replay waited for was never stored

**Found by** a model that tested the C client, and did not write it.

**How it showed.** A program with a timer waited for a checkpoint during its replay, made new calls, and crashed. Its successor restored an older one.

**Cause.** A replay may diverge, so it stores nothing. At its end, only a checkpoint that was meant for a peer was stored.

**Fix.** The last checkpoint of the replay is flushed at the frontier. If the replay has waited for one, the next call returns only after that flush.

**What remains.** A crash before that return still restores an older checkpoint. The call cannot wait for the frontier, because the program has to run
on to reach it, and an unchecked checkpoint must not trim the log. The log is intact, so only the replay is longer.
`test_checkpoint_that_a_replay_waits_for_survives_a_crash` is expected to fail.

**Cost.** That call takes as long as a waited checkpoint.

**Test.** `first_new_call_returns_once_a_checkpoint_that_the_replay_waited_for_is_durable` in `crates/tuplelog-session/tests/scripted/replay.rs`.
