# Long lists of matches in blocks

## Problem

The determinant of a `read_all` took 48 bytes of memory for each match until the next checkpoint of its process. Many readers of many tuples exhausted the servers,
and [permits and tickets](bugs/repeated-large-reads-deadlock.md) only rationed that memory.

## Decision

A list of over 32 matches is stored as the differences of its tuple ids, in about one byte for each. That is tuple format 6, which a logged `EnableMatchBlocks` turns on. Each process may
keep 48 KiB of determinants on a shard without admission. Beyond that, reads on a full shard wait in the queue of the puts, oldest call first, so all shards admit parts of the same calls.

## Rejected

- **The list on disk.** Trimming a determinant unpins its tuples, and that happens in apply, which does no I/O.
- **Only the log index of the read, with multi-version tuples.** It takes constant space, but every index would need the versions.

The memory is thus smaller by a constant factor, and not bounded by the disk. Reads that exceed it end as [a stall](stalls.md).
