# A fork beside an open deadlocked the parent

**Found by** a model that tested the Python client, and did not write it.

**How it showed.** With a credential of mode 0644, one thread opened a process while another started a pool. The interpreter hung in 3 of 14 runs.

**Cause.** Loading the cluster file defers forks with a read lock. Its warning about the mode took that lock again, behind the waiting fork.
The nesting was forbidden by a comment, but any `tracing` event can cause it.

**Fix.** `defer_fork` may nest: only the outermost call of a thread locks. It costs one thread-local flag.

**Test.** `nested_deferral_does_not_wait_for_a_pending_fork` in `crates/tuplelog-transport/src/fork.rs`.
