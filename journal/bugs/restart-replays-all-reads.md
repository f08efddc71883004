# A restart applies every `read_all` again

**Found by** a model that tested storage, and did not write the code.

**How it showed.** After 3 minutes of `read_all` on 480,000 tuples, all servers were killed. They served nothing for 80 s or more,
and for 1.5 s without the reads.

**Cause.** Only log bytes triggered a snapshot, or ended a batch of apply. Such an entry has about 100 bytes, but pins every match.

**Fix.** The tuple state counts the rows that apply visits: matches, scans, and steps of index builds and of sweeps. Each counts as 8 bytes of log. Once their sum
over the replicas of a log exceeds `snapshot_log_bytes`, which is 16 million rows, the replicas with the largest shares save snapshots. The limit is on the sum because one
thread replays them all: a limit for each of 24 replicas would allow 24 times the work. The same count ends a batch of apply, so a follower that catches up yields to the others.

Elapsed time would be a better measure, but the engine has no clock within a batch, and the simulator must be deterministic.

**Cost.** Such reads now cause snapshots: 66 files after 996 calls. The restarted cluster served after 5.1 s, at a load of several hundred.

**Test.** `short_log_of_reads_with_many_matches_is_replaced_by_a_snapshot` in `crates/tuplelog-server/src/engine/tests/replay.rs`.
