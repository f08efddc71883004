# On a full disk, each entry paid for two syncs of its own

**Found by** the test `first_small_checkpoints_wait_at_the_disk_quota_while_polls_continue`, which failed 4 of 21 runs at a load of 200 to 400.

**How it showed.** With 150 ms added to each `fsync` and `fdatasync`, checkpoints of 64 KiB passed their deadline of 15 s once the servers were at `Exhausted`.
The error was "its leader does not answer" or "no leader with a majority", on every chunk shard.

**Cause.** At `Exhausted` a new segment has 1/64 of the usual length, so that it takes little of the reserve: about 44 KiB under a quota of 256 MiB. A record that
did not fit the head segment started the next one. So each such entry had a segment and a frame of its own, and cost a sync of the directory and one of the file,
in sequence. Group commit was gone: 32 concurrent checkpoints needed 64 syncs, or 10 s, and no request was refused, so none had the cause "out of disk".

**Fix.** A segment grows, up to the usual length, for as long as its first frame is open. Whatever arrives during one write then shares the next two syncs, and the
segment is no longer than its contents.

**Wrong guesses.** [Earlier ones](checkpoint-room-deadlock.md) were a bypassed server, followers that need snapshots because the log keeps no tail, and a busy cause that
the router loses. None of these was changed. With the same delay and this fix alone, the test passed, and no process waited 5 s for an answer (one run each).

**Cost.** None known. No format changed: a first frame could always be longer than its segment.

**Test.** `entries_that_are_longer_than_the_segments_of_a_full_disk_share_a_sync` in `crates/tuplelog-storage/tests/log/space.rs`.
