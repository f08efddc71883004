# An open after a restore hides the loss of earlier handles

**Found by** a model that tested the operator's tools, and did not write them.

**How it shows.** A worker opens a further handle for each of four tasks. A backup is made after task 0, and all servers are restored from it in place
after task 2, while the worker runs on. It runs task 3 and finishes. `job attach` exits with 0, and the results of tasks 1 and 2 are missing. A shell
worker that runs `tuplelog tuple put` has the same outcome. Without an open after the restore, the loss is detected.

**Cause.** The agent [records only the last open](exit-report-outlives-restore.md) of a worker. An open after the restore overwrites that record, and
does not check it. The own handle passes its check, because the backup has its last call.

The model that fixed it found three more forms:

| Form | Why the record missed it |
|---|---|
| The own handle saves a checkpoint after the restore, and the worker then crashes | Only an exit with code 0 checked the record |
| The backup has the open of a handle, but not its calls and its `finish` | Only opens were recorded |
| Another client gets the id of the lost handle | The record had only the id and the incarnation |

**Fix.** Each open, and the check of each handle for a restore, carries the current record of the worker. The control leader refuses the request if it lacks
that record, after confirming its leadership. So only servers that have the old record can replace it. A `finish` is recorded too, and the record has a hash
of the name. The worker exits, and its successor continues from the backup.

**A gap of that fix,** found by a model that tested it. An id without a row counted as that of a deleted space, so an operator hid the loss by testing the restored
cluster in a space and deleting that. The record now has the id of its space, which must be the deleted one
(`deleted_process_with_the_id_of_a_lost_handle_does_not_hide_a_restore`).

**Rejected.** A separate request before the open: a busy worker is often between the two when the servers stop. The token of the open instead of the name,
as the model that found it suggested: a finished process does not keep its token.

**Cost.** A worker reads a local file in each open, and writes it in each `finish` too; not measured. Wire version 6 has one more request. After such a restore,
a worker cannot recover by opening its process again, and must exit.

**What remains.** These were reasoned, not reproduced. Another client may get both the id and the name of the lost handle, or both its id and that of its lost space, which is then deleted.
Of two concurrent handles, the
one that commits first may write its record last, which matters only if the backup lies between the two commits and nothing follows before the restore. A worker
that cannot write to the directory of its agent has no record.

**Tests.** `open_is_refused_after_a_restore_that_has_lost_an_earlier_handle_of_its_worker`, `open_is_refused_after_a_restore_that_has_lost_the_finish_of_an_earlier_handle`
and `checkpoint_is_refused_after_a_restore_that_has_lost_another_handle_of_its_worker`, on a real cluster. Each fails without the fix.

**Closed** for `tuplelog restore`, which [gives the copy a new identity](../backup-and-restore.md). What remains above takes a restore by hand, which the manual no longer describes.
