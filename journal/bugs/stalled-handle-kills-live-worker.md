# One stalled handle kills a worker whose other handle completes calls

**Found by** a model that tested the fixes of leases and blame, and did not write the code.

**How it showed.** A machine lost its links to two of three servers. Its worker made a step every 0.3 s, while the put of a second
thread stalled, and was killed after 11 s (3 of 3 runs). 0.2.0 does so too.

**Suspected cause.** `list_stalled_processes` uses the longest stall of any handle, and ignores the calls that the others
complete.

**Open.** Two promises conflict: if the worker stayed, its second thread would wait until the link heals.

**Test.** [`stalled_handle_kills_live_worker.py`](../../tools/known_issues/stalled_handle_kills_live_worker.py), expected to fail.
