# A changed program that failed in a hold used up a name

Ended in 0.7.0: see [The worker as the only unit on the control shard](../worker-rows.md). The rest describes the releases before that.

**Found by** a model that tested the operator's tools, and did not write them.

**How it showed.** A changed program opened the further handle `writer`, and diverged. The old program later spawned a process of that name, which was refused, so the job failed for good.

**Cause.** A held open creates its process. The next resume cleared the owner of that process, but kept its name.

**Fix.** The resume deletes each process that the hold has created, if none of its incarnations could have bypassed the hold. Such a process has no log.

**Rejected, by reasoning.** Deleting every new child could free the log of one that [was released](new-handle-escapes-hold.md). Letting `spawn` adopt it would leave it listed as running otherwise.

**Cost.** One field in control format 6.

**Limit.** The name stays if the handle was allowed to bypass the hold, as under the same command. A space that the open has created stays too.

**Test.** `stop_within_a_hold_frees_a_name_that_only_held_workers_have_opened`. `r26_failed_hold_frees_an_unused_name_under_the_same_command` shows the limit, and is expected to fail.
