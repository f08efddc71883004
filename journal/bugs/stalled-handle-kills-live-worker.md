# One stalled handle kills a worker whose other handle completes calls

**Found by** a model that tested the fixes of leases and blame, and did not write the code.

**How it showed.** A machine lost its links to two of three servers. Its worker made a step every 0.3 s, while the put of a second
thread stalled, and was killed after 11 s (3 of 3 runs). 0.2.0 does so too.

**Cause.** `list_stalled_processes` used the longest stall of any handle, and ignored the calls that the others complete.

**Fix.** The leader keeps the time at which any handle of a worker last began or ended a call, from the renewals. A stalled worker moves
only when that is a lease ago too.

**A mistake of the first version,** found by reading it. A handle reports zero for both of its times until its open completes, which
looked like a call just now. One that was stuck in its restore would have kept the worker for ever. The renewal now says `is_opening`.

**Cost.** Two promises conflict, and the survivor wins: the stalled thread waits until the link heals, the other handles stop, or an
operator drains the machine. Wire version 6.

**Test.** `stalled_worker_moves_only_when_none_of_its_handles_makes_calls`.
