# Files, slices and labelled arrays

**Problem.** A field of 72 MB was refused, a restart file had no way into the space, and a reader of one row downloaded the whole array. Masked arrays,
times and xarray objects had to be pickled. An allreduce of 1 MiB among 16 ranks took 103 ms.

Options without figures were rejected by reasoning. The changes were built together, so none has a figure of its own unless it says so.

## A file is one tuple

| Option | Judgement |
|---|---|
| A header tuple, and a tuple for each piece | No change to the session. But a read pins only the header, so a concurrent take removes the pieces under it. An abandoned put leaves pieces. |
| A new kind of chunk owner, whose digest follows its chunks | One pass over the file. It needs a new stored format for tuple and chunk shards, and a replay must still hash the file. |
| **The last field of an ordinary tuple** | No stored format changes, and either of `put` and `put_file` replays the other. The ids of the chunks contain the digest, so the file is read twice. |

The second pass is hashed too. Without that, a file or an array that changes during the call becomes a tuple that fails its digest in every taker.

A replay prefetched every chunk of every match. It cannot know that a later call needs one chunk of 256, so a match above 8 MiB is now only located, and its call
requests the chunks. Such a replay no longer overlaps the download with the computation, which the live process did not either.

### Who may write the destination

A standby and a fenced incarnation repeat `take_file` beside the live worker, and could rename an older file over a newer one.

| Option | Judgement |
|---|---|
| The lock of restart files | It leaves a lock file beside each destination, and refuses two processes that read one file to one path. A paused machine blocks its successor. |
| **The successor deletes the staging files of its predecessors** | Their rename then fails, and the partial file of a crash needs that cleanup anyway. A replayed call contacts no shard, so it asks the control shard after it has created its staging file. A hot standby has no right to write, and exits. |

A `tuplelog tuple` command has no successor, so a kill left its staging file. That now has no name (`O_TMPFILE`) until it is synced. A worker needs the name from the start, for its successor to delete.

### Copies and exports

`job branch`, `space upgrade` and `tuple export` loaded each tuple whole, and so refused a file above 4 GiB. They now pass the chunks of any tuple from 16 MiB that ends with bytes. The key of the
tuple has the digest of those bytes, so one download suffices. The low threshold lets a test reach this path.

### Retention

Two files of 4 GB exceeded the retention limit of 4 GiB, and so would a few reductions of 1 GiB. Counting a large match as less would make the limit a false
statement, so the default is 64 GiB instead. Reservations protect the disks, and the estimated download still makes a checkpoint due. A located match counts once between two
checkpoints, and toward the replay time only with the chunks that were requested.

## Composites

| Option | Judgement |
|---|---|
| Bytes with a magic prefix | The bytes of a program could imitate one, and the wildcard of arrays would miss it. |
| An array with an annotation | C and Fortran would get the elements without their mask. A dataset has no single array. |
| A seventh field type | `numpy.ndarray` would not match an array of times, and the take would wait for ever. |
| **A variant of a value, with the key of an array** | A JSON description, and plain arrays. The wildcard cannot tell a `DataArray` from an `ndarray`, so `xarray.DataArray` is refused as one. |

In a checkpoint, the arrays of a composite get [views](named-checkpoints.md) together with the plain ones. Otherwise a `DataArray` around the state of a model would be restored
as a copy, and silently stop following it.

## Reductions in slices

Rank 0 downloaded 15 operands, and copied both sides of each addition three times. Now each of the first ranks reduces one slice in place, and stores its result once.

Every operand must be logged, because its reducer may have to replay. So 16 ranks of 1 MiB write 17 MiB to each of three replicas. Three local servers carry
about 1.4 GB/s of such puts ([command L](checkpoint-shards.md)), which is 13 ms. The layouts, the slices, the results, the acknowledgements and the cleanup add five commits of tuples,
of 1 to 3 ms each, and two downloads. The limit of this design on one machine is thus about 25 ms, by estimate.

| Option | Judgement |
|---|---|
| A slice for each of 16 ranks | 256 chunks of 64 KiB. A byte costs 24 ns at that size, and 9 ns at 256 KiB, which is therefore the least slice. |
| Each reducer sends its result to every rank | It saves the acknowledgements, and doubles the bytes. |
| Slices in the first round | It saves about 3 ms, up to 16 ranks only, and needs a second path for operands that turn out to differ. Not built. |
| The layout as bytes | My first version. An accepted divergence may change bytes, so a changed shape would have passed. It is a string. |

These are medians in ms from `bindings/latency/measure_values.py`, in three alternated runs on 32 idle EPYC cores with three local servers. The slices and the
addition in place were not measured apart.

| Allreduce from Python | Before | After |
|---|---|---|
| 16 ranks, 1 MiB, one disk | 85, 78, 76 | 52, 53, 49 |
| The same on tmpfs | 71, 65, 62 | 39, 40, 37 |
| 64 ranks, 1 MiB, tmpfs | 196, 163, 154 | 106, 101, 104 |
| 16 ranks, 8 bytes, one disk | 3.1, 3.2, 3.1 | 3.3, 3.2, 3.1 |

**The target of 25 ms is missed.** The disk, which the three replicas share, accounts for 12 ms. An imitation of the rounds with plain calls on a busy machine
gave half of the time to the put of the slices, and a quarter to their take; with one reducer that take was twice as long. The rest of the gap to the limit has no profile. A large
gain probably needs operands that are not logged, which a direct connection between the members would have to carry. [They now pass through the memory of the servers](staged-reductions.md).

The messages differ from those of version 4, so only a new space uses them. A stored log keeps its calls, and a test compares the bits of both versions.

## Wrong guesses

- I searched for the limit of 64 MiB by its name. The Fortran module had its own copy, as `64 * 2**20`, and five tests had theirs.
- I blamed every test that hung on the sync of all file systems of a busy machine, because those that I repeated passed. Two hangs were mine: a test of the old
  limit waited for its group, and a property test had relied on the refusal of `timedelta64`.
