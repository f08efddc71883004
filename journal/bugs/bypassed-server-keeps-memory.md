# A server that had run out of memory never caught up

**Found by** a model that tested replication and storage on real processes, and did not write them.

**How it showed.** A backlog filled the memory of one server of three, and was then consumed except for one tuple of 1 kB. That server stayed evicted
as `full` with its old state, so later puts had two copies without a limit in time.

**Cause.** A bypassed replica drops entries, and its import failed as soon as it lacked a payload. That rule was written for a full disk, which an import
frees before it copies. Only the installed snapshot frees memory.

**Fix.** An invitation states the memory of the leader's state. A replica that lacks only memory imports a state that is smaller than its own.

**Rejected:** to ignore the memory in imports. The server would then copy a growing backlog until the kernel killed it.

**Cost.** The wire format. As in any import, the old and the new state are in memory together for a moment.

**Test.** `follower_that_drops_entries_for_lack_of_memory_installs_only_a_smaller_state` failed before. The case passed 3 of 3 runs on real servers afterwards.
