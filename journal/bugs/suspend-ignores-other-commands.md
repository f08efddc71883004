# `job suspend` hung when it met another command

Found by models that tested the operator's tools, and did not write them.

**How it showed.** `--timeout 0` did nothing while an earlier suspension waited. And a command whose job was resumed between two of its polls
waited forever.

**Cause.** Both the control shard and the command looked only at the current state, as if no other command had caused it.

**Fix.** A second request lowers the timeout, which counts from its arrival. It does not change the revision, because that would restart the
first timeout and make another checkpoint due. The command fails when it sees the job active at a later revision.

**Cost.** None.

**Tests.** `second_suspension_lowers_the_timeout_of_the_first`, `suspend_returns_if_another_command_resumes_the_job`.
