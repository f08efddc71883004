# A blocked further handle disables the progress timeout

**Found by** a model that tested the fix for [further handles](further-handles-without-owner.md), and did not write the code.

**How it showed.** The main thread hung while a listener waited in `take` on its own handle. With a timeout of 5 s, the worker was
not replaced in 60 s. 0.2.0 replaces it, so that fix caused this.

**Suspected cause.** The monitor kills a worker only if its own and its newest further call are both idle, and a blocked call is
never idle.

**Open.** A worker whose main thread only joins others must not be killed, so the rule has to tell the two apart.

**Test.** [`blocked_handle_disables_progress_timeout.py`](../../tools/known_issues/blocked_handle_disables_progress_timeout.py),
expected to fail.
