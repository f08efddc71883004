# A replaced incarnation records a put on a chunk shard

**Found by** the fault harness, in one of four runs.

**How it showed.** A fenced incarnation got `Divergence` instead of `Fenced`.

**Cause.** [Recoveries fenced the chunk shards in the background](../recovery-path.md), as rule R46. So a replaced incarnation could still store a chunk after its successor had opened. Its put failed as `Fenced` on the tuple shard, but the row of the chunk shard kept it.
The next incarnation took that row for its frontier (R15), made another call there, and reported a divergence before it sent anything. That hits the current incarnation of a right program too, if it takes another branch than the replaced one. The weakness was known, and wrongly judged harmless.

**Fix.** The open awaits the fence of every shard whose row can have a call, as in 0.11.0. The code with which a put adopted a background fence is deleted, with five tests.
A model that reviewed the withdrawal found that two remnants still acted: the check for a restored backup ignored the incarnation in the row of a chunk shard, and a frontier put sent discards to shards without its chunks. Both are as in 0.11.0 again.
Only the fences of the checkpoint shards stay in the background, and follow the other fences.

**Cost.** A recovery waits for the slowest chunk shard again. That was not measured: all [runs at the full rate](../full-rate.md) after 0.11.0 had the background fences.

**Test.** `r15_replaced_incarnation_records_no_put_after_its_successor_has_opened` delays the fence of each shard in turn, and gives the `Divergence` with the background fences.
`backup_that_lacks_the_fence_of_a_chunk_shard_is_detected` has the first remnant. `check_zombies` in the fault harness depends on timing.
