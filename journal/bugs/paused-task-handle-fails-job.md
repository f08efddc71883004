# A paused worker whose handles share a restart file fails the job

**Found by** a model that tested the Python client, and did not write it.

**How it showed.** A worker opens a further handle for each task, and all of them use one restart file. Its machine pauses in the second task. Each
successor gets a `ValueError` from `restore_file` instead of [waiting for the lock](paused-worker-keeps-restart-path.md), and the job fails.

**Cause.** `Claimant::has_predecessor_lock` knows only earlier incarnations of the same process. The successor first replays an earlier task, while
the paused worker has the lock through the handle of a later one.

**Fix.** A lock now also names the assignment of its worker, in the start of its range. A handle waits for every lock of an earlier epoch of its
own assignment. It still refuses that of another handle of its own worker, of its standby, which has a later epoch, and of another worker: those need
not end.

**Cost.** The recovery lasts as long as the pause. A program that was started by hand has no assignment, and is refused as before.

**Tests.** `test_restore_waits_for_another_handle_of_an_earlier_worker`, and
`lock_of_another_process_is_awaited_only_if_its_worker_was_replaced_by_this_one`. The job on the paused machine now finishes.
