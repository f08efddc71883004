# `process replay` did not compare the puts of a live further handle

**Found by** a model that tested the operator's tools, and did not write them.

**How it showed.** A running worker put the time of day through a further handle. `process replay` exited with 0, and the first crash failed the job with a `Divergence`.

**Cause.** Only the last put on each shard leaves its hash. The handle gathered its rows after the own process had, so they were past the call at which the own log ended the
program. [The command](replay-ignores-daemon-handle.md) counted the handle as repeated at an earlier call, whose hash nothing had compared.

**Fix.** The command already reads the last call of each handle before it starts the program. It now passes on its hash too, and the handle compares that like any row.

**Rejected, by reasoning.** Waiting until a hash has been compared would fail a correct program with one thread, which cannot reach the later rows.

**Cost.** None is known.

**Test.** `replay_compares_the_puts_of_a_handle_whose_log_grows_past_the_own_log`, on real processes.
