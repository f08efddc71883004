# The progress timeout took an exchange for one blocked call

**Found by** a model that tested the clients, and did not write them.

**How it showed.** A worker that hung between `start_exchange` and `wait_exchange` was never replaced. A healthy one was killed, because the
computations before and after `wait_exchange` were added up.

**Cause.** Both calls told only the checkpoint schedule whether the program computes.

**Fix.** They tell the supervision too: `start_exchange` ends a call, and `wait_exchange` is one.

**Cost.** None known. The completion of the exchange in the background still restarts the timeout once.

**Test.** `progress_timeout_runs_from_the_start_of_an_exchange_and_again_from_its_wait` in `crates/tuplelog-session/tests/scripted/supervision.rs`.
