# The leader of a reduction exceeded its retention limit

**Found by** a model that tested groups and collectives, and did not write the code.

**How it showed.** 12 ranks reduced 3 MiB under a limit of 24 MiB, with a checkpoint after each step. Rank 0 got `RetentionLimit`
in every incarnation (2 of 2 runs). By calculation, 66 ranks of 64 MiB pass the default limit.

**Cause.** The leader takes all operands in one call, and the next call of the collective found no capacity. Nothing can
checkpoint between the two.

**Fix.** A process may pin its limit plus one call, and a collective is one call of the program. So only the first take of a collective can fail with
`RetentionLimit`. The later ones still wait for a checkpoint that is in progress. A replayed take counts as the first, so a crash within the collective
changes nothing. No call and no result has changed, in any version of the collectives.

**Rejected.** Combining the operands in rounds or in a tree pins as much in total, or changes the bits, and needs new calls.

**Cost.** A leader can exceed the limit by all values of one collective. A step that makes another take before its checkpoint still exceeds the limit,
as any step that pins more than the limit does.

**Tests.** `test_collective_is_one_call_for_the_retention_limit` and `test_collectives_without_a_checkpoint_reach_the_retention_limit` in
`bindings/python/tests/test_collectives.py`.
