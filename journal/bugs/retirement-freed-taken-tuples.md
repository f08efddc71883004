# A retirement destroyed the tuples that its member had taken

**Found by** a model that tested the manual's caveats, and did not write the code.

**How it showed.** One of ten tasks made its member fail. The job finished with nine results, and the input that reproduces the failure was in no tuple, history or event.

**Cause.** A retirement finished the process on every shard, which frees its log.

**Fix.** The control shard finishes the member, but publishes that only at `process finish` or `job delete`. So `process history --contents` still reads the log. The published finish was also the fence of
an incarnation that still runs, so the server of the control leader now revokes it on the tuple shards.

**Rejected.** Returning the tuples: the member may have published results of them. A feed entry that finishes a process and keeps its log needs a new format of the tuple shards. The
[first design](../elastic-ensembles.md) feared that such a log forbids every branch, but a branch omits it like that of any finished process.

**Cost.** The tuples that the member took since its durable checkpoint, and the chunks of an interrupted put, stay until one of those commands.

**Tests.** `test_retired_member_keeps_its_taken_tuples_until_an_operator_frees_its_log`, `shards_keep_the_log_of_a_retired_member_until_an_operator_frees_it`.
