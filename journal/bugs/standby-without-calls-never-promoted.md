# A standby that only computed was never promoted

**Found by** a model that tested the core, and did not write it.

**How it showed.** A standby ran a long task without calls. No checkpoint was ever due, so its own crash cost 79 s. When the machine of the original
rebooted after 80 s, the standby was killed and its work lost.

**Cause.** Only a call, a waited checkpoint or `finish` promoted it.

**Fix.** A standby that has replayed its log promotes itself in the background, one lease after its open. The control shard still decides whether it
may. A call that starts meanwhile waits for the fences, as if it had caused the promotion. A checkpoint that is not waited for is dropped meanwhile.

**Rejected.** Promoting when the program asks `is_checkpoint_due`: a program that never asks would still be killed.

**What remains.** A standby that still has logged calls to repeat is not promoted, and ends if the machine returns.

**Cost.** None known.

**Tests.** `crates/tuplelog-session/tests/scripted/standbys.rs`.

**A regression of the first version.** A model that tested this fix gave a standby an idle second handle and a progress timeout. The idle handle
promoted the worker while the other still replayed, and the leader then dropped the renewals of that one, which have the next incarnation. So it
killed a worker that made 10 calls a second. Such renewals now count for the worker
(`calls_of_a_handle_that_is_still_a_standby_count_for_its_worker`).
