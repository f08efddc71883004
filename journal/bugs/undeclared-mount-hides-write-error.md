# A checkpoint counted after a failed write to an undeclared network mount

**Found by** a model that tested the caveats of the manual, and did not write the code.

**How it showed.** A program wrote to an open file on a FUSE mount whose writeback failed. Its checkpoint succeeded, so no replay wrote the data again.

**Cause.** `sync` has no result, and [only local mounts, the working directory and declared directories](../durable-output.md#write-errors) were checked.

**Fix.** Before each checkpoint and `finish`, the client calls `syncfs` on one descriptor of the program for each other network mount on which that has a file open for writing. It opens nothing, so an idle, hung mount blocks nothing.
`statx` with `AT_STATX_DONT_SYNC` finds the descriptors without a request to a server.

| Rejected, by reasoning | Reason |
|---|---|
| `fdatasync` of each file | Some FUSE clients of object stores complete the upload then, and refuse later writes. |
| Duplicate or reopen the descriptor | Its close would release the POSIX locks of the program. |

**What remains.** Files of other OS processes, as of a model under `exec`, and closed files, for which NFS and FUSE report the error to `close`. A scan of the descriptors of all descendants is left to try.
`test_checkpoint_fails_after_a_write_error_of_a_child_on_an_undeclared_mount` is expected to fail. Before Linux 5.8, `syncfs` reports nothing; `fdatasync` is left to try there.

**Cost.** Up to two system calls for each descriptor at each checkpoint, and with such a file a thread and a `syncfs`. An error of another program on that mount now restarts the worker once, as for a local disk.

**Tests.** `tools/testbed/regressions/test_network_mounts.py`, with FUSE only.
