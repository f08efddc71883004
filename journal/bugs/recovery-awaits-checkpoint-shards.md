# A recovery waits for the checkpoint shards

**Found by** a model that reviewed the design of 0.9.0 by reading, and did not write it.

**How it showed.** After a checkpoint storm, 6,400 workers recovered in 21.9 s instead of 12.5 s, and the fences took nearly all of the excess. With this fix, [two such runs](../overload-on-separate-machines.md) ended their fences after 11.7 and 15.3 s.

**Cause.** A recovery fenced every shard, and waited for all. The checkpoint shards are the saturated ones in a storm.

**Fix.** Their fences are still sent at once, and repeated until they are answered, but nothing waits for them. Their rows have no call. A fence frees only the chunks of earlier incarnations,
so it may arrive after the uploads of its own, as a duplicate always could. Until it arrives, a paused predecessor can upload chunks, which it cannot commit, and which the fence or the next commit frees.

**Not done.** The chunk shards are still awaited: their rows can hold the frontier.

**Test.** `recovery_does_not_wait_for_the_fences_of_checkpoint_shards`.
