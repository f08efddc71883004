# A stopped server kept its address in the rendezvous directory

**Found by** the test suite, once, at a load of 140. After `local stop`, `status` did not say that no server was found. The test had not printed the output,
so the cause of that run is unknown. A stale address changes only that message: a killed server leaves one too.

**Causes.** Reading the code gave two.

- A server checks its entry every second, in a blocking task. Aborting the loop does not stop that task, which then wrote the entry again after its withdrawal.
- `local start` can count a restarted server as up by the last heartbeat of its predecessor. If the new one is stopped before it has published, the old entry stays.
  One attempt to show this with SIGSTOP failed: `local start` waited.

**Wrong guess.** Another test cluster had taken the freed addresses. But the message depends only on whether an address is known.

**Fix.** A lock orders the repair and the withdrawal. The test also waits until the restarted server has published, and prints the output.

**Test.** `pending_repair_does_not_restore_a_withdrawn_entry`.
