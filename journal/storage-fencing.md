# Fencing the storage of a server

## The problem

Only `flock` kept two servers out of one data directory, and NFS drops the lock of a client that it has not heard
from for a lease. The scenario: stop three servers with SIGSTOP, remove their lock files, start successors, put
1,000 tuples, continue the old servers, put 1,000 more, and restart. With release 0.1.0 the old servers never exited
(1 run), and the restarted cluster had not served after 120 s (2 of 2 runs). Both processes allocate the same next
segment number, and create it with `O_TRUNC` or rename over it.

A check before each operation cannot fix that: the pause can fall between the check and the system call, or inside an
NFS request that is retransmitted later.

## Options

Only the last was built. The others were rejected by argument, so they have no figures.

| Option | Why not |
|---|---|
| Wait for a lease to expire | A paused process does not see time pass. |
| Rename the log directory at each open | Descriptors and NFS file handles follow the inode, and an NFS client caches the old name. |
| Move every file to a new directory, and remove the old one | `rmdir` is a sound barrier, but it costs 32,768 renames per TiB, and `mkdir` needs a block, so a full disk could not start and drain. Open descriptors still need a separate answer. |
| Skip a range of file numbers at each open | Nothing on disk bounds the numbers that a chain of superseded owners has in flight. |
| Put the epoch in each new file name | Chosen. No log file is moved, and the log directory gets only empty files. |

The check is a direct read of an empty file. `fstat` for the link count, or a lookup of the next fence, can be answered by
the caches of an NFS client. This rests on the semantics of direct I/O; nothing was run on NFS or Lustre.

## What the simple version missed

- **A late frame.** It seemed harmless, because each boot starts a new segment. But on a full disk the successor removes
  garbage before its first frame, and the late frame can refer to a snapshot among that garbage. Hence the seal. Without it,
  `late_frame_does_not_revive_a_snapshot_that_a_successor_on_a_full_disk_has_removed` fails.
- **The seal had a bug of its own.** It applied to a segment id, and a log that has lost its segments uses the ids again.
  The old seal then cut off acknowledged frames. It now applies only to a file of an earlier epoch.
- **The rollback marker** is shared memory, so an old owner on the same machine could write it. Each open now maps a copy,
  and the fence is checked between the sync and the marker. The cost: an open needs one free block beside the marker.
- **Recycling.** The old head segment is still open in the old process, so inherited segments are removed, never reused.
- **Downgrades.** Release 0.1.0 would overlook the new names and open an old or empty log. `store.json` has version 2 so that it refuses.
- **The message.** The test that supersedes at every operation found an open that reported a missing segment, not the takeover.

## Figures

On ext4 in a virtual machine with 32 cores and a load average of up to 130:

| Measurement | Three runs |
|---|---|
| The check after a commit, p50 of 1,000 (system calls alone) | 7.0, 1.8, 1.6 µs |
| That commit: a direct write of 4 KiB and `fdatasync`, p50 | 2,798, 163, 192 µs |
| The whole open of an empty log | 4.5, 5.6, 5.3 ms |
| The whole open with 32,768 (empty) files, as many as 1 TiB has | 243, 254, 259 ms |

On NFS the check should add one round trip to each disk job, and an open one `GETATTR` per file.

400 seeds of the simulator passed with the fault injected 930 times. `check-storage-fence-before-write` failed 2 of 200 seeds,
and `recycle-inherited-segment` 1 of 400. The simulator pauses only disk jobs; the storage tests also pause opens.
