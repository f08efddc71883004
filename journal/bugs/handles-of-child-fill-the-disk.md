# The finished handles of a child process fill the disks

**Found by** a model that tested the Python client, and did not write it.

**How it shows.** A worker runs each task of 1 MB on a further handle in the child of a `multiprocessing.Pool`, and saves every due checkpoint. A
quota of 256 MiB fills, and 243 of 400 tasks are done after 150 s. Without the child, all are done in 23 s.

**Cause.** `FINISHED_BYTES` in `closed_handles.rs` counts only the handles of one OS process, so those of the child make no checkpoint of the own
process due. The handles that were created before its second idle flush [stay until the worker finishes](finished-handle-blocks-successor.md).

**Fix.** The OS processes of a worker share that count through a file in the directory of the agent, which removes it with the worker.

**Test.** `finished_handles_of_a_child_make_checkpoints_of_its_worker_due`. The reported 400 tasks take 17 s.

**Cost.** A few system calls for each `finish` and each checkpoint of the own process, and at most every 10 ms in `is_checkpoint_due`.

**Limits.** A worker that cannot write to that directory counts only within each OS process.
