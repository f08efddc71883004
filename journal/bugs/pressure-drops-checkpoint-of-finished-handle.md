# Memory pressure drops the checkpoint of a finished handle

**Open.** Found by a model that tested recovery and further handles, and did not write them.

**How it shows.** A worker runs a spin-up of 75 s on a further handle, which saves each due checkpoint of 20 MB and one at its end. Its own process
then runs and checkpoints. Live tuples keep the memory pressure of the server at `high`, where no call waits, and the disk is nearly empty. After one
`kill -9`, the successor replays the whole spin-up, which takes over 60 s.

**Cause.** Since [the fix for flushes that filled the disks](finished-handle-blocks-successor.md), `is_flush_worth_waiting` requires
`Pressure::Normal`, which includes the memory. The `finish` then drops the peer checkpoints without a flush, so every later recovery replays the
handle.

**No fix was tried.** At normal pressure the checkpoint is flushed.

**Test.** `tools/known_issues/pressure_drops_checkpoint_of_finished_handle.py`, which is expected to fail.
