# An agent that inherited an ignored SIGCHLD saw no exit

**Found by** a model that tested unusual environments, and did not write the agent.

**How it showed.** Under a launcher that ignores SIGCHLD, a killed worker never restarted, and `run -- true` hung.

**Cause.** `execve` keeps an ignored signal ignored. The kernel then reaps children itself and sends no SIGCHLD, so the
shim never woke.

**Fix.** Every `tuplelog` command restores the default action at its start, and workers inherit that. It costs nothing.

**Test.** `job_ends_under_a_launcher_that_ignores_sigchld`.
