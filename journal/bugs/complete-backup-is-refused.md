# With seeds and one replica, `restore` refused a complete backup

**Found by** a model that tested the operator's tools, and did not write them.

**How it showed.** One server was down while another restarted. The backup of all then counted as mixed, with losses that did not exist.

**Cause.** Without shared stop records, a shorter history was the only sign of an older copy. A server that was merely down has one too.

**Fix.** Each store saves the tokens that its starts add to the history. A copy is old only if a start that it lacks belongs to no store in the backup, since that may be its own.

**Rejected.** The lengths that the control shard records would do, but `restore` would have to apply the log of that shard.

**Test.** `test_server_that_stayed_down_is_told_from_an_older_copy`.
