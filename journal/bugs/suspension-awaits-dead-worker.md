# A suspension waits for the worker of a dead machine

**Found by** a model that tested the fixes of leases and blame, and did not write the code.

**How it showed.** One of two machines died, and no slot was free. `job suspend --timeout 45s` then took 45 s (3 of 3 runs), and 2
s with 0.2.0.

**Suspected cause.** [An expired process now stays open and assigned](expired-worker-killed-without-successor.md), and
`Suspensions::take_ended` does not treat it as pending.

**Open.** Nothing is lost, but the stop is late.

**Test.** [`suspension_awaits_dead_worker.py`](../../tools/known_issues/suspension_awaits_dead_worker.py), expected to fail.
