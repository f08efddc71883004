# A blocked handle keeps the logs of all later handles

Ended in 0.7.0: see [The worker as the only unit on the control shard](../worker-rows.md). The rest describes the releases before that.

**Open.** Found by a model that tested the Python client, and did not write it.

**How it shows.** A worker opens a further handle for each task of 1 MB, and saves every due checkpoint. One of its threads waits in `take` on an
older handle. Without any fault, and with at most ten live tasks, a quota of 256 MiB fills, and the job stops for good after 247 of 400 tasks.
`status` shows 0 B as pinned.

**Cause.** `list_obsolete_handles` keeps every handle that finished while an older one was open, until that one has [three
commits](finished-handle-blocks-successor.md). A blocked handle has none.

**A fix was rejected** without being built: ignoring an older handle that is blocked. A handle that hands tasks to a thread pool and then waits for their results
makes the same requests as this listener, and its replay opens those handles again. Freeing them would fail that job for good. Only a declaration by the
program could tell the two apart.

The job finishes without that thread.

**Test.** `tools/known_issues/listener_pins_finished_handles.py`, which is expected to fail.
