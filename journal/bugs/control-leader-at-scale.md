# Two paths of the control leader did not suit a long run

**Found by** a model that reviewed the design, and did not write it. Neither was seen in a run, and neither has a test of its own: the first needs
a machine without process ids, and the second shows only as time.

| Cause | Fix |
|---|---|
| Above 32 MiB of state, as with 150,000 finished names, each batch of commands starts a thread. `thread::spawn` panics without a free process id, which ended the leadership. | The commands then run on the thread of the leader. |
| Each disconnect visited every process that waits for a barrier, a group or an ensemble, so a mass restart was quadratic. | Each finds the waiters of the connection by a range of an ordered index. |

`large_job_is_decided_on_another_thread_and_before_later_commands` and the tests of formations and barriers cover the changed code.
