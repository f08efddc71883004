# An open after a restore hides the loss of earlier handles

**Open.** Found by a model that tested the operator's tools, and did not write them.

**How it shows.** A worker opens a further handle for each of four tasks. A backup is made after task 0, and all servers are restored from it in place
after task 2, while the worker runs on. It runs task 3 and finishes. `job attach` exits with 0, and the results of tasks 1 and 2 are missing. A shell
worker that runs `tuplelog tuple put` has the same outcome. Without an open after the restore, the loss is detected.

**Cause.** The agent [records only the last open](exit-report-outlives-restore.md) of a worker. An open after the restore overwrites that record, and
does not check it. The own handle passes its check, because the backup has its last call.

**No fix was tried.** The tester's idea: each open, and the check of the own handle, carries the previous recorded open and the token, and is refused
if the servers have not applied that open.

**Test.** `tools/known_issues/later_open_hides_restore.py`, which is expected to fail.
