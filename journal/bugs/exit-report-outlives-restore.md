# An exit report finished a process whose work a restore had lost

**Found by** a model that read the check for restores. Another reproduced it with real servers and agents.

**How it showed.** All servers were restored from one backup while an agent ran on. In three ways, `run` then exited with 0 and without the result:

| The backup was made | The worker then |
|---|---|
| After the worker had started, before its `open` | opened its process, put the result, finished, and exited with 0 |
| At the same point | did the same with a further handle only |
| Before the submission | exited with 0 while its agent was cut off. The report later finished process 1 of a new job, on another agent. |

**Cause.** Code 0 finishes a process that was never opened, and the restored servers did not know of the open. A report named only a process id and an epoch,
which a restore uses again.

**Fix.** Each `open` overwrites a file in the directory of the agent with its process id and incarnation. The shim copies that to its record, and
the report carries it, with the placement token. The leader ignores a report for a current assignment with another token. If it lacks the open, it logs an
unknown exit instead of code 0, so the worker starts again, or counts as failed if its own process has finished.

A backup that has the last open has all earlier ones, and shows each of those processes as finished or as unfinished. That the last open
therefore suffices was wrong: [an open after the restore](later-open-hides-restore.md) replaced the record.

**Wrong guess.** [The earlier fix](stale-agent-records.md) suggested that a token in the report would do. In the first two ways the backup has the same token, and
the same list of assignments.

**Rejected.** Distrusting code 0 after every loss of all connections: a plain restart of the servers would run finished programs again.

**What remains.** A worker that cannot write to the directory of its agent leaves no record; it warns of that directory.

**Cost.** One write of 16 bytes in each `open` of a worker; not measured. The wire changes, and no stored format.

**Tests.** `exit_code_0_does_not_finish_a_process_whose_open_a_restore_has_lost` on a real cluster, and
`exit_code_0_finishes_a_process_only_if_the_servers_have_the_history_of_its_worker`.

**Closed** for `tuplelog restore`, which [gives the copy a new identity](../backup-and-restore.md). What remains above takes a restore by hand, which the manual no longer describes.
