# A worker without an open handle for 55 s fails as divergent

**Found by** a model that tested recovery and further handles, and did not write them.

**How it shows.** A worker script runs a model that checkpoints and closes its process, post-processes for 60 s, puts a marker with `tuplelog tuple
put`, and runs the model again. Without any fault, the job fails 30 s after that put starts, with a `Divergence`: its handle `has a new call before
the worker has repeated its logs`. `job resume` fails in the same way.

**Cause.** `Verifications::handle_open` takes 55 s without a renewal of a handle for the loss of all workers, although the agent reports the same
assignment. The hold awaits the closed process, and `fail_blocked_replay` fails the job.

**Fix.** Each open says whether its worker has opened its own process before, from the [record in the directory of the agent](later-open-hides-restore.md). If
so, the leader counts it as a renewal of that process. It then begins no hold, also under a new leader, and ends one that another worker has begun meanwhile.

**Rejected.** Trusting the epoch, or the state of the process: an agent that has lost the record of a worker starts another one under the same epoch, perhaps
with a changed program.

**What remains.** A worker that cannot write to the directory of its agent, and warns of that, is still held.

**Test.** `open_by_a_worker_that_has_closed_its_process_neither_begins_nor_awaits_a_hold`.
