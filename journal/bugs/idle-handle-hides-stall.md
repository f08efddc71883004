# An idle further handle hides the stall of its worker

**Found by** a model that tested the fixes of leases and blame, and did not write the code.

**How it showed.** A worker had three idle further handles, and its machine lost its links to two of three servers. In 3 of 3
runs, one of up to 8 attempts left it stalled for over 60 s beside free slots. 0.2.0 moves it in 8 s, so [the new rule of
blame](blame-kills-healthy-workers.md) caused this.

**Suspected cause.** All handles of a worker report as one `Reporter::Worker`, and `LocalHealth::forward_report` keeps only its
last report. In some phases the report of an idle handle overwrites every report of the stalled one.

**Open.** The server could merge the reports of one reporter.

**Test.** [`idle_handle_hides_stall.py`](../../tools/known_issues/idle_handle_hides_stall.py), expected to fail.
