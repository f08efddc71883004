# Restart directories

## The problem

Ocean models keep their state as a directory with files of several gigabytes. A checkpoint was one buffer of at most 4 GiB, which the worker
had up to three times, and its holders twice. The goal was 8 GB with under 256 MB of buffers, at 70% of the slower of link and disk.

## What the upload reads

| Option | Verdict |
|---|---|
| Always the files themselves, while the program waits | One of several streams may not wait: the flush starts only when all have saved. A replay may store nothing before its frontier. |
| The files, in the background, under read leases or through hard links | Models rewrite their files in place. A lease stalls the writer for at most 45 s, and NFS grants none. |
| A mapping of a snapshot, as the `Bytes` of an ordinary checkpoint | The session would not change. But its thread would take the page faults of a slow file system, and miss its lease. |
| A snapshot behind a reader thread (built) | One local copy, which `copy_file_range` may replace by shared blocks. That was not measured. |
| The files themselves when a live, single stream waits (built too) | It saves the snapshot: 11.1 s instead of 14.8 s, and 8 GB of disk. |

Holders get no large tree. They would need disks, a quota for those, and a second transfer protocol, and most worker machines of a lab have no disk.
The price is three writes on the servers for each checkpoint. A tree of up to 64 MiB is an ordinary checkpoint, and keeps its peer copies.

The open does not download a large tree, which would then be written twice. So the manifest says that it is streamed. Its length could not, because
a checkpoint of 3 GB may be either kind.

A flush had one chunk in flight, which is one commit for each 4 MiB. It now has one for each 64 MiB of its length, up to 16.

## Torn trees

The reader of restart files holds a lease, or reads the file twice. A tree may have more files than a process has descriptors, and a second read
of 8 GB doubles the pause. Two scans of the status change times enclose the reads instead. That alone misses a write in the same tick of the clock as the
previous one, so the reads start one tick after the first scan. Each checkpoint therefore takes at least 11 ms.

## Whose files a restore deletes

| Option | Verdict |
|---|---|
| All in the directory | A wrong path, or a note of the user, is lost. |
| All, if a marker says that the directory is ours; otherwise refuse | A successor on another machine finds the initial files there, and the job fails. A note is still lost. |
| Only those that the checkpoint has a version of; the rest moves aside (built) | It needs no state. Each crash of a model that numbers its files can leave one set behind. |

## Paused predecessors

The hope was that streaming would replace the locks of restart files. It cannot: they guard against the writes of the *program*, which no
checkpoint code sees. Files and directories share them. Only a path that the successor does not use needs no wait.

| For `tuplelog exec` | Verdict |
|---|---|
| `RESTART` as a link to a directory of the incarnation | The predecessor resolves the link again at each open. |
| Renaming the working directory, which the predecessor follows | `mpiexec` passes its absolute path to the ranks. |
| A mount namespace | Many clusters forbid user namespaces, and ranks on other machines would not see it. |
| Always a private working directory, with links to the entries of the original one | New files would have to be moved back, and `rm` and `mv` would act on the links. |
| A lock that the descendants inherit, or a declared `--scratch-dir` (built) | The first can wait for ever, and cannot cover other machines, so a gang needs the second. |

The lock of the handle was not enough, because `exec` can die before its model does.

## Calls of a script

A result counts as delivered only when its command confirms that it has printed it. Anything else kills the script, and the replay delivers it again.
Queueing concurrent commands would log an order that no replay repeats, and fail only in a recovery, so an overlap fails at once.

A marker makes a checkpoint at a moment that the script has not chosen. If the script had taken its input since its last checkpoint, its restart would take
the *next* input, without any error. Replaying those calls instead would apply an increment twice. So a marker counts only while there is no such call.

## Measured

`bindings/latency/measure_directories.py`, with four files in `/dev/shm`, without the output sync, on 6 or 10 cores of a machine with a load average of
60 to 230. One run each, in MB/s:

| Servers | Limit | Size | Waited checkpoint | Restore | Pause for a snapshot | Snapshot until durable |
|---|---|---|---|---|---|---|
| 1, in memory | a link of 625 MB/s (`tc tbf`) | 8 GB | 573 (92%) | 601 (96%) | 1,730 | 430 (69%) |
| 3, in memory | none | 8 GB | 723 | 1,254 | 1,862 | 539 |
| 1, on a disk | 1,400 to 1,800 MB/s (`dd`) | 4 GB | 518, 553 (about 33%) | 533, 611 (about 36%) | 1,547, 1,483 | 420, 394 |

The whole Python process peaked at 104 to 111 MB. The goal is missed on fast devices: one thread of the worker encrypts, copies and hashes every
byte, and was 85 to 100% busy. The wrong guess was that page faults of new buffers dominate. An allocator that never returns memory gained only 5% in the
upload and 12% in the download. Beyond about 1 GB/s, a checkpoint needs several streams.

Under `exec`, in a debug build, a `tuple put` took 10.8 ms and a `tuple take` 12.1 ms, of which the start of the command was 10.4 ms. A checkpoint of one small file
took 27 ms. 20,000 files of 5 KB took 0.9 s for a snapshot, 2.1 s with `--wait` behind that, and 0.6 s for an export.
