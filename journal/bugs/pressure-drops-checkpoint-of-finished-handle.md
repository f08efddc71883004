# Memory pressure drops the checkpoint of a finished handle

**Found by** a model that tested recovery and further handles, and did not write them.

**How it shows.** A worker runs a spin-up of 75 s on a further handle, which saves each due checkpoint of 20 MB and one at its end. Its own process
then runs and checkpoints. Live tuples keep the memory pressure of the server at `high`, where no call waits, and the disk is nearly empty. After one
`kill -9`, the successor replays the whole spin-up, which takes over 60 s.

**Cause.** Since [the fix for flushes that filled the disks](finished-handle-blocks-successor.md), `is_flush_worth_waiting` requires
`Pressure::Normal`, which includes the memory. The `finish` then drops the peer checkpoints without a flush, so every later recovery replays the
handle.

**Fix.** The `finish` asks the control leader, which knows the disks, with `ReserveFlushRoom`. It flushes if the checkpoint, with the other reservations, leaves
every disk below `high`. The reservation also keeps simultaneous flushes from filling the disks, which the old test of the pressure allowed.

**Tests.** `further_handle_flushes_a_checkpoint_that_saves_a_long_replay_before_its_finish`, which had asserted the bug, and
`reservations_for_finishing_handles_together_cause_no_pressure`. The reported recovery takes 1 s.

**Cost.** One request and one field in wire 6, and one round trip before such a flush.

**Limits.** If a disk is at `high`, the checkpoint is still dropped. Nothing may free it before the worker finishes, so a long replay is preferred to a hang.

**A regression of the first version**, found by a model that tested it and did not write it. A new leader knows no disk until its first heartbeat, so it refused
the reservation, and the checkpoint was dropped. It now answers `Busy`.
