# Puts or checkpoints of a further handle hide a crash loop

**Found by** a model that tested the fixes for further handles, and did not write them.

**How it showed.** The main thread crashed at the same step in every worker, while a second thread put a heartbeat through a further
handle. The job never reached `--max-failures`.

**Cause.** The progress of any handle resets the failures of its worker.

**Open, because a healthy program looks the same.** Its main thread only joins, its second thread does all the work, and it crashes now
and then. In both, the own log stands still and the further one grows between crashes. Ignoring further handles would fail that job
after five unrelated crashes. Only the program can say which handle is auxiliary, as for [the progress
timeout](blocked-handle-disables-progress-timeout.md).

**Test.** `heartbeats_of_a_further_handle_do_not_reset_the_failures_of_its_worker`, expected to fail.
