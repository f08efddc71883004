# A replaced incarnation records a put on a chunk shard

**Found by** the fault harness, in one of four runs.

**How it showed.** A fenced incarnation got `Divergence` instead of `Fenced`.

**Cause.** [Recoveries fenced the chunk shards in the background](../recovery-path.md), as rule R46. So a replaced incarnation could still store a chunk after its successor had opened. A later incarnation read that row as a logged call,
and made another call there. That is inferred from the code and the sequence of the harness. The weakness was known, and wrongly judged harmless.

**Fix.** The open awaits the fences of the chunk shards again, as in 0.11.0. The five tests of the background fences are deleted, and the others expect the earlier order. The code with which a put adopts a background fence, and `unfenced_shards`, remain and never act; they should be deleted.

**Cost.** A recovery waits for the slowest chunk shard again. That was not measured: all [runs at the full rate](../full-rate.md) after 0.11.0 had the background fences.

**Test.** `recovery_does_not_wait_for_the_fences_of_checkpoint_shards`, and `check_zombies` in the fault harness.
