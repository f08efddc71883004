# A replaced worker finished its process

**Found by** a model that tested recovery, and did not write it.

**How it showed.** A network cut outlasted the lease while a worker was in `finish`. It healed after the move, and before the successor had
opened. The `finish` committed, both workers were killed, and `run` exited with 0 without the result that follows `finish`.

**Cause.** A move changes the epoch of the assignment but not the incarnation, and `finish` checked only the incarnation.

**Fix.** The `Finish` of a worker is refused unless the process is open under its current assignment. An operator's `process finish`, and
the entries of formats 1 to 3, use a command without that check.

**Tests.** `handles::replaced_worker_can_neither_open_nor_spawn_nor_finish` in `tuplelog-state` for a further handle, and `r10_replaced_worker_cannot_finish_before_its_successor_opens` for the
assigned process.
