# An old record of an agent finished a new process

**Found by** a model that tested recovery, and one that followed up its lead. Neither wrote the agent.

**How it showed.** A cluster was initialized again, or restored from a backup, and an agent joined with its old
directory. It reported the exit of the old process 1, epoch 1. The new process 1, on another agent, was finished without
having run, and `run` exited with 0.

**Cause.** Process ids and epochs are unique only within one history, and an agent reported its records before it knew
its assignments.

**Fix.** An agent reports an exit only while its list has that assignment. Each placement also has a token, the time of
the leader, which the records carry. A worker with another token is killed, and its exit is not reported.

**Rejected.** A cluster id in the records, or the token of the submission, since a restore keeps both.

**Cost.** Control format 4 and the wire. An exit that an agent finds at its start waits for its first list. A report had
no token, so an agent that ran through a restore [could still deliver it](exit-report-outlives-restore.md).

**Tests.** `exit_in_a_record_of_another_history_is_not_reported` and
`adopted_worker_is_kept_only_if_a_list_has_its_placement_token`, in `tuplelog-agent`.
