# The finished handles of a child process fill the disks

**Open.** Found by a model that tested the Python client, and did not write it.

**How it shows.** A worker runs each task of 1 MB on a further handle in the child of a `multiprocessing.Pool`, and saves every due checkpoint. A
quota of 256 MiB fills, and 243 of 400 tasks are done after 150 s. Without the child, all are done in 23 s.

**Cause.** `FINISHED_BYTES` in `closed_handles.rs` counts only the handles of one OS process, so those of the child make no checkpoint of the own
process due. The handles that were created before its second idle flush [stay until the worker finishes](finished-handle-blocks-successor.md).

**No fix was tried.** The worker can open the handles in its own OS process.

**Test.** `tools/known_issues/handles_of_child_fill_the_disk.py`, which is expected to fail.
