# A server whose syncs hung was never repaired

**Found by** a model that ran the faults of a long run, and did not write the code.

**How it showed.** The syncs of one server of five never returned. `status` showed it as up. When a second server died 75 s later, the shards of both stopped, and the job with them.

**Cause.** The repair looked only at heartbeats, which need no disk. The check of the data directory that silences a server only reads.

**Fix.** Each heartbeat has the time since a log of the server last made progress: it completed a write, or had none pending. An engine that stops reporting makes no progress either. From 5 s on,
the control leader treats that time as silence, with the same repair delay. `status` names the server, and `node declare-lost` does not count it toward a majority. The time does not count while most servers have a stall,
as on a shared file system.

| Rejected, without being built | Why |
|---|---|
| Replacing each voter that its leader reports as lagging | A replica also lags behind a slow link or after a restart, and a new copy then makes that worse. An idle shard shows no lag. |
| Making the server silent, as for a hung read | It would stop answering the checks of its rebooted peers, and `status` could not name the cause. |
| An exit | One stall of a shared file system would end every server. |

**Measured** with five servers and eight workers, on a loaded machine. Steps per second, for each 15 s after the hang:

| Hung server | Before | After the hang | Longest stall of the job, with the second loss |
|---|---|---|---|
| A follower of the control shard | 5.2 | 3.7, 3.5, 4.3, 5.1, 5.0 | 1.0 s |
| Its leader | 5.3 | 3.5, 3.7, 4.3, 5.1, 4.7 | 1.0 s |

**What remains.** A disk that is slow but completes its writes is neither named nor replaced. With 300 ms for each sync, the job fell to 2.7 steps per second, and was back at 4.8 after 50 s. Nor is a hang of
only snapshot writes or payload reads noticed.

**Tests.** `server_whose_writes_hang_is_named_and_replaced_so_that_its_shards_survive_another_loss` on real servers, and
`server_whose_disk_hangs_is_named_and_repaired_after_the_delay_and_is_used_again_afterwards` and `nothing_is_repaired_after_a_stall_of_all_disks_that_ends_unevenly` in virtual time.
