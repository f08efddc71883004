# The agent finished a process whose result a restore had lost

**Found by** a model that tested the core, and did not write it.

**How it showed.** A worker put its result after a backup, and called `finish` while the servers were being restored. The job finished
without the result.

**Cause.** The session held its `finish` back until it had checked for a restore. After 2 s it also gave the request to its agent, which sent it unchecked.

**Fix.** The relay exists for a `finish` that has committed and lost its reply, because a finished process is never moved. So the agent now only asks
whether it has committed (`ConfirmFinish`).

**Rejected.** Relaying only a `finish` that the session had transmitted: it may have been sent just before the servers stopped.

**Cost.** A worker that is cut off before its `finish` commits is replaced, as in any other call. Its agent used to finish for it.

**Test.** `agent_only_asks_whether_a_finish_has_committed_and_asks_again_after_a_refusal` in `crates/tuplelog-agent/src/checkpoint_store/tests.rs`.
