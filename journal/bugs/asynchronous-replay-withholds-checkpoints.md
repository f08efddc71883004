# An asynchronous replay gave its checkpoints to the agent late

**Found by** a model that ran a fault load on the asynchronous Rust client, as a lead. The model that fixed it traced the record.

**How it showed.** In one run of 50 s, 78 restores used a checkpoint older than one that had returned without `wait`.

**Cause.** The checker counted a loss again at each later restart, and the workers were restarted every second or two. The record has 18
distinct losses:

| Count | Lost checkpoint | Verdict |
|---|---|---|
| 9 | A peer checkpoint, at a suspension that ended before its flush, as `--timeout 0s` does | Required by R19: another program may resume the job. |
| 3 | One that a replay waited for, before its frontier | [A known limit](waited-checkpoint-in-replay.md): it has no copy until it is durable. |
| 6 | One of a replay, up to 0.75 s before a kill | This bug |

A task of the runtime carries a checkpoint to the agent. Checkpoints and replayed calls complete at their first poll, so a program
that awaits nothing else never yielded during its replay. On a runtime with one thread, that task did not run until the replay fetched a
value or ended, however long that took. The blocking clients have a thread that runs it between calls.

**Wrong guess.** That a failure in the hold had voided these six. Other checkpoints of the same holds were restored, and in each of those
the worker had waited for something before its end.

**Fix.** A call of an `AsyncProcess` that completes at its first poll yields once. The same load then restored the newest checkpoint in each
of the 43 restarts that followed one without a suspension. The checker still counted 9 older restores, in a run with three suspensions.

**Cost.** One turn of the runtime for each such call; not measured. Such a call can now be interrupted like any other. A program that blocks its
runtime between calls still delays a transfer by a few of its steps.

**Test.** `checkpoint_of_an_asynchronous_replay_reaches_the_agent_before_the_frontier`, on real processes.
