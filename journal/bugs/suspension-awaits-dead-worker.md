# A suspension waits for the worker of a dead machine

**Found by** a model that tested the fixes of leases and blame, and did not write the code.

**How it showed.** One of two machines died, and no slot was free. `job suspend --timeout 45s` then took 45 s (3 of 3 runs), and 2
s with 0.2.0.

**Cause.** [An expired process now stays open and assigned](expired-worker-killed-without-successor.md), and
`Suspensions::take_ended` did not treat it as pending.

**Fix.** A suspension ends without an expired process that gets no slot (e737b76). The model that found it had used an earlier build, and its script
now passes.
