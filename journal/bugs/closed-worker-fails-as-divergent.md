# A worker without an open handle for 55 s fails as divergent

**Open.** Found by a model that tested recovery and further handles, and did not write them.

**How it shows.** A worker script runs a model that checkpoints and closes its process, post-processes for 60 s, puts a marker with `tuplelog tuple
put`, and runs the model again. Without any fault, the job fails 30 s after that put starts, with a `Divergence`: its handle `has a new call before
the worker has repeated its logs`. `job resume` fails in the same way.

**Cause.** `Verifications::handle_open` takes 55 s without a renewal of a handle for the loss of all workers, although the agent reports the same
assignment. The hold awaits the closed process, and `fail_blocked_replay` fails the job.

**No fix was tried.** The job finishes if the post-processing takes 40 s.

**Test.** `tools/known_issues/closed_worker_fails_as_divergent.py`, which is expected to fail.
