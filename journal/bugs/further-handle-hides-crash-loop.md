# A polling further handle hides a crash loop

**Found by** a model that tested the fix for [further handles](further-handles-without-owner.md), and did not write the code.

**How it showed.** The main thread always raised at one step, while another thread polled. With `--max-failures 3`, the job still
ran after 33 starts. 0.2.0 fails it after 4, so that fix caused this.

**Suspected cause.** `credit_owner_with_progress` resets the failures of a worker whenever the frontier of any of its handles has
advanced.

**Open.** Without that credit, occasional crashes fail a worker that progresses only through further handles.

**Test.** [`further_handle_hides_crash_loop.py`](../../tools/known_issues/further_handle_hides_crash_loop.py), expected to fail.
