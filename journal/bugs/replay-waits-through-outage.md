# `process replay` did not time out during an outage

A known issue of 0.3.0, recorded by a model.

**How it showed.** If the cluster became unavailable after the command had found the process, it waited for as long as the outage lasted.

**Cause.** The program opens its own handle, and a worker has no deadline by default.

**Fix.** Under `TUPLELOG_READ_ONLY_REPLAY` the default deadline is 60 s. The call fails with `Unavailable`, which the command reports. A deadline for the
whole command would end a long replay or a debugger.

**Test.** `replay_command_has_a_default_deadline` in `crates/tuplelog/src/options.rs`.
