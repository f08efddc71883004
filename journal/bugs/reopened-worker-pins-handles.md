# A worker that opened its own process again kept the logs of its handles

**Found by** a model that tested [an earlier fix](second-worker-of-an-epoch-loses-finished-handle.md), and did not write it.

**How it showed.** A worker took each task of 1 MB through a further handle, and opened its own process again after each batch of ten. Without any
fault, it filled a quota of 256 MiB and hung.

**Cause.** That open detaches the finished handles, and `list_obsolete_handles` freed only those of the current worker.

**Fix.** Three commits free a detached handle too, if the owner was opened twice more under the same assignment, has restored a checkpoint that is newer than the durable one at the `finish`, and a
later incarnation has created a new handle after two commits. The enclosing handles of every earlier worker count.

| Alternative | Why not |
|---|---|
| Detach only at the open of another OS process | A program that opens its process again after an exception would again get `AlreadyFinished` in its replay. |
| Three commits alone | The program can save those before it reaches the open of the handle. |

**Test.** `two_opens_of_the_owner_by_one_worker_free_a_handle_that_both_have_skipped`. The reported 30 batches take 31 s.

**Cost.** Two integers for each process in format 5.

**Limits.** A handle that is created before the second commit of an incarnation stays, as after any start. From reading the code, a thread is refused
if its task is still pending after both opens, and it reaches the handle only after three more commits.

**A regression of the first version**, found by a model that tested it and did not write it. Every restart detaches the handles, which the fix had
overlooked. After one kill, a successor with a thread pool freed a log before its slow thread had replayed it, and restarted forever. Now a restart keeps the
logs as before, and one further open, as after a reboot, does too.
A second model showed that a promotion still counted as such an open (`promotion_keeps_a_handle_that_an_open_of_the_owner_has_detached`).
