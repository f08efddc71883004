# The replays of finished handles add up

Ended in 0.7.0: see [The worker as the only unit on the control shard](../worker-rows.md). The rest describes the releases before that.

**Found by** a model that tested recovery and further handles, and did not write them.

**How it shows.** A worker runs five phases of 17 s, each on a further handle that saves every due checkpoint and one at its end. It has not opened
its own process. After one `kill -9` in the sixth phase, its successor needs 86 s to reach that phase again.

**Cause.** A `finish` drops the peer checkpoints of the handle, and [flushes none that saves under 20 s](finished-handle-blocks-successor.md). That
threshold is for each handle, but a successor replays all of them in sequence.

**Fix.** The worker adds up the replay times that its finished handles leave, from the last checkpoint of its own process on. A `finish` flushes if that sum
would reach 20 s, and the replay takes longer than the download. The elapsed time limits the sum, because threads replay in parallel.

A threshold of 5 s for each handle had filled the disks. So a flush of over 64 KiB now [reserves its space](pressure-drops-checkpoint-of-finished-handle.md).
That workload, with 4 workers, 14 tasks of 7 s and 15 MB each, and a quota of 256 MiB, took 100 s with and without checkpoints of the own process.

**Test.** `finish_flushes_a_checkpoint_once_the_replays_of_several_handles_are_long`. The reported recovery takes 18 s.

**Cost.** A worker that saves no checkpoint of its own process keeps one for each further handle, until it finishes or the disk pressure would be `high`.

**Limits.** Each checkpoint of the own process resets the sum, even if the program opens the earlier handles at every start.

**A regression of the first version**, found by a model that tested it and did not write it. Past 20 s, every handle flushed, even 20 MB to save 0.7 s. Those
checkpoints took the space of the results, and the job hung. A short handle now needs under 5 MB for each saved second, and room for 16 more checkpoints. The
replays of the others still add up. The times above are those of the first version.
`tools/known_issues/finished_handles_add_their_replays.py` is expected to fail.
