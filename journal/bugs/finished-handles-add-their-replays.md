# The replays of finished handles add up

**Open.** Found by a model that tested recovery and further handles, and did not write them.

**How it shows.** A worker runs five phases of 17 s, each on a further handle that saves every due checkpoint and one at its end. It has not opened
its own process. After one `kill -9` in the sixth phase, its successor needs 86 s to reach that phase again.

**Cause.** A `finish` drops the peer checkpoints of the handle, and [flushes none that saves under 20 s](finished-handle-blocks-successor.md). That
threshold is for each handle, but a successor replays all of them in sequence.

**No fix was tried.** A threshold of 5 s had filled the disks. With `wait=True` on the last checkpoint of each phase, the recovery takes 1 s.

**Test.** `tools/known_issues/finished_handles_add_their_replays.py`, which is expected to fail.
