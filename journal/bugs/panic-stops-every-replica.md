# A command that panics stops every replica of its shard

**Found by** reading the design; see [failed-replicas.md](../failed-replicas.md). No command is known that makes a released server panic, so
no script can show it on real processes.

**Cause.** Every replica applies the same committed command to the same state. Each stops, is reopened five times, and stops again.
The other shards continue, and all files stay for a release without the bug.

**Open.** These fixes were considered, and none was built:

| Fix | Why it is wrong |
|---|---|
| A replica skips a command that panics | It cannot know that the others panicked too. If one did not, as with a flipped bit or another release, the states diverge. |
| A majority logs that it skips the command | The remaining replica may be the leader, and may have applied and acknowledged it. |
| All replicas agree to skip it | That is safe only with every replica alive. The worker then repeats its call, or replays it, and stops the shard again. Refusing that call for good needs a new outcome in the log of a process. |
| Catch the panic and continue | The state is half changed. Applying to a copy first would double the cost of every command. |

**Test.** `shard_serves_after_a_command_that_always_panics` is expected to fail, with a state machine of the tests.
`deterministic_panic_is_retried_a_bounded_number_of_times_and_deletes_nothing` shows that nothing is lost.
