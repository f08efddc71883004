# A retired store kept the space that its rebuild needed

**Found by** a model that tested the servers under faults, and did not write them.

**How it showed.** One drive of a server was replaced while another was 55% full. Some shards stayed at two copies without end. An old copy of a single data directory did the same.

**Cause.** The files of a retired store were deleted only when no placement listed it, and the planner drops a member only after its replacement has been copied.

**Fix.** If retired stores occupy more of a drive than is free, the server deletes each of them once all its shards have a current majority without it. Otherwise they stay as before, for an operator who loses the other replicas.

**A stale status.** A leader's report stays in the status for a moment after a loss, and a current voter may be a moment behind. So a status from the time of the retirement can name a voter that lacks
the last writes of the retired store. The first check therefore comes 10 s after the start. Every voter that is current then has those writes, so a loss after the report equals a loss after the deletion. This is by reasoning; no test has that race.

**Rejected by reasoning.** Deleting each log when its shards are rebuilt: one log can be more than half of a drive.

**Cost.** The server checks every 10 s, so the deletion can come that late.

**Test.** `test_server_with_a_replaced_drive_is_rebuilt_beside_a_half_full_one`.
