# The leader of a reduction exceeds its retention limit

**Found by** a model that tested groups and collectives, and did not write the code.

**How it showed.** 12 ranks reduced 3 MiB under a limit of 24 MiB, with a checkpoint after each step. Rank 0 got `RetentionLimit`
in every incarnation (2 of 2 runs). By calculation, 66 ranks of 64 MiB pass the default limit.

**Suspected cause.** The leader takes all operands in one call, and the next call of the collective finds no capacity. Nothing can
checkpoint between the two.

**Open.** No fix was tried. A higher `--retention-limit` should work around it.

**Test.** [`collective_leader_exceeds_retention.py`](../../tools/known_issues/collective_leader_exceeds_retention.py), expected to
fail.
