# A job succeeds although a thread has left its handle unfinished

**Found by** a model that tested the fix for [further handles](further-handles-without-owner.md), and did not write the code.

**How it showed.** Two threads computed through further handles, and the main thread only joined them. After a suspension and a
resume, the job was `finished` with a part of its 200 steps, and `job attach` exited with 0. At first `suspend` had ended only its
thread. With that fixed, a thread died with `Divergence`, with the same result.

**Suspected cause.** The main thread finishes the worker's own process, and an exit after that counts as a success whatever its
further handles have done. By reading, 0.2.0 does the same when a thread raises.

**Open.** A program can avoid it by passing the exceptions of its threads to the main thread, as `concurrent.futures` does.

**Test.** [`failed_thread_finishes_job.py`](../../tools/known_issues/failed_thread_finishes_job.py), expected to fail. Its thread raises
directly, because the `Divergence` does not occur in every run.
