# A hold counted the verification of a worker that was gone

Found by a model that tested the operator's tools, and did not write them.

**How it showed.** A cluster was stopped during a hold, and started with a changed program. Rank 0 counted as verified, so rank 1 logged a call
of the new program. Neither version could continue.

**Cause.** A log was verified once for each hold, and the loss of all workers began no hold while one lasted.

**Fix.** Each open during a hold awaits its log again. When a held job falls silent, its verified processes are awaited too, until a renewal
of the same incarnation confirms each.

**Rejected.** Beginning the hold anew. After a mere change of leader, a verified worker would then look like a survivor from before the hold,
and its renewal would end it. And with one slot, each loan silences the job, so the two members would verify each other forever. Members that
the hold has stopped are therefore awaited again only after a restart of the cluster.

**Cost.** A change of leader during a hold adds up to one renewal interval, and one command for each verified process.

**Tests.** `r26_restart_of_the_cluster_during_a_hold_voids_what_was_verified`, `r26_successor_of_a_verified_worker_is_verified_again`,
`r26_verified_worker_that_outlives_a_leader_confirms_only_its_own_log`.
