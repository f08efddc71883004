# A checkpoint counted after a write error had destroyed an earlier file

**Found by** two models that tested the caveats and the error reports, and did not write the code.

**How it showed.** The output was on a thin volume that was full for a moment. A closed file had 0 of its 1,048,576 bytes after a remount, and the job exited with 0. With
directories in `TUPLELOG_SYNC_OUTPUT`, the error failed whichever worker synced first, and the checkpoint of the one that had lost its file counted.

**Cause.** The default `sync` has no result. A declared directory was opened for each `syncfs`, and a new descriptor misses an error that anybody has seen.

**Fix.** `OutputMonitor` [checks the file systems after each sync](../durable-output.md#write-errors), in the client, the agent, the shim and the launch server of a gang. An agent refuses the checkpoint of a
worker with an error, which then syncs by itself and fails. A client now connects to its agent at `open`, so that the agent has its working directory open before the first write.

**Cost.** One `syncfs` for each local file system after each shared sync. A write error of any program restarts the workers of its machine once, unless they have declared their directories.

**Test.** `test_write_error_restarts_the_worker_before_its_file` in `tools/testbed/regressions/test_durable_output.py`, for each way to save, each location, and each program that can see the error first.
