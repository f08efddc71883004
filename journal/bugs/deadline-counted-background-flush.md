# A flush that nobody waited for failed the handle

**Found by** a model that tested the core, and did not write it.

**How it showed.** Without the control shard, 772 calls succeeded, and then the handle failed with `Unavailable`.

**Cause.** The deadline applied to every request of a checkpoint.

**Fix.** It applies to those only while the program waits for the flush, in a checkpoint or at the retention limit, and from the start of that wait.
The warning remains.

**Cost.** None known.

**Test.** `deadline_applies_to_a_flush_only_while_the_program_waits_for_it` in `crates/tuplelog-session/tests/scripted/faults.rs`.
