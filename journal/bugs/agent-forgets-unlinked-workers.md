# An agent that crashed after its directory was deleted restarted its workers

**Found by** the model that [protected the directory from cleaners](cleaner-disables-agent.md), as a limit of that fix.

**How it showed.** The directory of a running agent was deleted, and the agent was later killed. Its successor started every worker
again, beside the live ones.

**Cause.** An agent adopts the workers that have a record in its directory. It restores its id after a deletion, but cannot link the
record and the FIFO of a running shim again.

**Fix.** The shim has both files open. At its start an agent looks in `/proc` for shims of its own user with a deleted file, and opens the
two through their descriptors. A record now names its agent, so no agent adopts the worker of another.

**Rejected, by reasoning.** Symbolic links into `/proc`, which the old agent could create: they outlive the shim, and its pid may be reused.

**Cost.** One scan of `/proc` at the start of an agent. Such a worker loses its exit status if it ends while no agent runs. An agent that
dies within a second of the deletion loses its id as well. Its workers are then not adopted, and stay only while they have an open handle.

**Test.** `agent_adopts_a_worker_whose_files_were_deleted`.
