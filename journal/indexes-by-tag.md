# Indexes by tag, and builds that do not grow

## Problem

With 50 million tuples on a server, the first use of a shape of template waited 20 to 41 s, and delayed other calls by 240 ms. The first
use of a new tag cost the same, because an index covered every tuple of matching types. Each step of a build merged 32,768 entries into
the whole set, so it rewrote most leaves and got slower as the set grew. A restart replayed those steps: 69 s.

## What a build visits

| Option | Judgement |
|---|---|
| The first and the last id of each tag, and a scan between them | No cost for each tuple. But a tag with two tuples that were put days apart scans the shard, and a program with a tag for each task has a million of those. |
| A set of ids for each tag | A tag for each tuple would cost a B-tree for each. |
| One ordered set of (hash of the tag, id) for the shard (chosen) | 9 bytes for each tuple, whatever the number of tags. It is the structure that indexes already use. |

A tag with at most 16 live tuples is scanned through that set and gets no index. A template whose tag is a wildcard still uses an index of
the whole space.

## How a build merges

| Option | Judgement |
|---|---|
| On another thread, from a copy-on-write snapshot | Half of the followers would finish after their leader, and then scan 8 million records for each call, or block their engine. It also needs a job interface between the state machine and replication. |
| Unsorted buckets that a lookup scans | One frequent value makes every other value of its bucket slow, and a removal linear. |
| Logged steps that buffer entries in 256 buckets by hash, each sorted and merged once (chosen) | A step touches only its own entries. A take during the build adds its entry to the bucket a second time, and the pair cancels in the sort. |

A call that reaches apply without its index now builds it whole. Before, it scanned the rest, and so did each call after it.

Old logs must give the same bytes as old snapshots, so a logged `PartitionIndexes` starts the new behaviour. Each leader proposes it once.

## Measurements

`measure_tuple_state 8300000`, which is one shard at the target size, with every tuple under one tag: the worst case for the new set. One run of
each on a machine at load 25, so only large differences count.

| | Before | After |
|---|---|---|
| Build of a keyed index | 2.8 s in 254 steps | 1.1 s in 385 |
| Build of an index with one value | 0.45 s | 0.5 to 0.7 s |
| Resident bytes for each tuple, with two indexes | 78 | 92 |
| Put; put, then take; take of a random old tuple | 0.3; 1.4; 3.1 µs | 0.5; 2.1; 4.8 µs |
| `read_all` of 830,000, in apply | not measured | 90 ms |

The price is the third set, about 1 µs for each call at this depth, of the 9 µs that a call costs one server. A tuple is now only in the
indexes of its own tag, so a program with several tags gets some of that back. [The figures of whole servers](figures-depth.md) come from `bench depth`.

**Wrong guess.** We expected 35 ns for each tuple of a build, and got 130. Of the whole profile, 29% was the first touch of new pages in this
virtual machine, and the rest of a build is about 75 ns. Snapshots now decode straight into compact pages, but a restore did not get faster
(3.4 s before, 4.5 to 5.4 s after), since it builds the third set and touches more new memory.

**Not built.** A template that binds only the tag could use the set of the tag itself, if all its tuples had the same types. That would
save the 10 bytes and the 1 µs, but needs a count for each list of types, because whether an index exists must be a function of the log.
