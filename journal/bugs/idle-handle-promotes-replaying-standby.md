# An idle handle gets a replaying standby killed

**Found by** a model that tested the fixes of recovery, and did not write the code.

**How it showed.** With `--standby --progress-timeout 5s` and an idle second handle, a standby that made 10 calls a second was
killed as hung. The recovery took 47 s instead of 26 s (2 of 2 runs). 0.2.0 passes.

**Suspected cause.** The idle handle [promotes the worker after a lease](standby-without-calls-never-promoted.md). The other still
replays, and `ProgressMonitor::record_activity` drops its renewals.

**Open.** The monitor could accept the renewals of every handle of a promoted standby.

**Test.** [`idle_handle_promotes_replaying_standby.py`](../../tools/known_issues/idle_handle_promotes_replaying_standby.py),
expected to fail.
