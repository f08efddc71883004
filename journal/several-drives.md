# Several drives in one server

**Problem.** At the target size a server stores 2.4 TB and writes 600 MB/s for 30 days. One drive may have neither the space, the rate nor
the endurance.

| Option | For | Against |
|---|---|---|
| RAID 0 under the data directory | No code. | It needs root, and a small commit still waits behind bulk writes on every drive. |
| One server for each drive, in one rack | It works already, and a drive fails alone. | Every client and peer has a connection to each, and no drive is free of bulk writes. |
| One store, with each log on some drive | A log already has its own fence, rollback marker and marks at its peers. | A drive fails the whole server. |
| One store, and a drive fails alone | A repair copies only that drive. | The planner, the evictions and the markers would all need the drive as a unit. |

**Decision.** The third, and the manual names the second for operators who want the smaller unit. The operator declares what a directory
is for, with `--chunk-dir` and `--checkpoint-dir`, because the server cannot know whether space, rate or endurance is short.

**No map of the drives is stored.** The path of a log names its store and its engine, and a start looks for it in every directory. So two
exchanged mount points need no repair, and an operator adds a drive with `mv`. A link in the data directory serves `backup`, which is
unchanged, and tells a start that lacks an option where the log was.

| At a start | Result | Why |
|---|---|---|
| A directory does not exist, has the other role, or has another cluster's id | Refused before any takeover | A mount is wrong. |
| A log is in no directory, and its link leads elsewhere or a directory has another server's store | Refused | An option or a mount explains it, and a rebuild copies terabytes. |
| A log is in no directory otherwise | The store is retired once its shards serve without it | The drive was replaced. |
| A log is in two directories | Refused | One is an old copy. |
| A log is old | Its marker or its peers reject it, as for a whole directory | The marks are for each log. |

With one replica, the start token of the data directory is what detects an old copy after a reboot, and it does not cover another drive.
A token on each drive would need a protocol for a crash between them, so further drives need 3 or 5 replicas.

**Not built or measured.** A restore onto several drives. Balancing by the free space of a drive: shards are spread by number, so the
smallest drive of a kind limits it. The planner [limits moves by each drive](bugs/drain-overfills-drives.md), and balances the sum. The tests use directories of one file system, so no gain in
throughput is claimed.
