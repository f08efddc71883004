# A worker that swapped two restart directories was refused its own path

**Found by** a model that tested the Python client, and did not write it.

**How it showed.** A worker kept `current/` and `previous/`, and swapped their names before each checkpoint. The third
`checkpoint_file` raised "another handle uses it", in every incarnation, so the job failed without a fault.

**Cause.** [The detection of foreign restores](restart-file-lock-lapses.md) took any other lock file beside the path for the trace of a
standby or a replay, also the handle's own earlier one.

**Fix.** Such a restore writes the random token of its handle into the lock file, and only another handle's token is a conflict. A
handle that finds one of its own locked files under a new path unlocks it first.

**What remains.** The token of an ended replay or standby stays in the directory that the worker does not restore into. I had guessed that this
costs one restart. A model that tested the fix, and did not write it, saw 8 crashes in 17 steps, because nothing ever clears that token
([`replay_mark_restarts_worker.py`](../../tools/known_issues/replay_mark_restarts_worker.py), expected to fail). Clearing it at the refusal would
let a program that repeats the call store the foreign state, so the handle would have to stay refused. That was not built.

**Tests.** `directories_can_be_swapped` and `restore_of_a_replay_leaves_a_mark`, in `restart_file::tests`.
