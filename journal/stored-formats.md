# Stored formats

## Problem

Release 0.1 logged its wire types and serialized its live structs, in postcard, which stores no names. One new field in `JobSpec`
would have made every control log unreadable. The scheduler also ran inside apply and measured the wire length of `Assignment`, so
a change of policy or of a message changed what old entries did. The only guard was one data directory with a few commands.

The requirement is stronger than "old data decodes". Replicas take snapshots at different indexes, so after an upgrade one migrates
a snapshot while another applies the entries that it covers. Both must reach the same bytes, or they diverge later.

## Options

| Option | Judgement |
|---|---|
| A self-describing encoding | Not tried. Format 1 needs a decoder anyway, tuple commands would grow, and it does nothing for apply. |
| A stored twin of every wire type | Not tried. Each call would be converted on the data path, for types that are equal. |
| A frozen copy of the whole control state machine | The safest, but about 1,900 lines twice. |
| One more variant for each changed command | Used for the new meaning of exit code 0, and replaced: it cannot change a snapshot. |
| Frozen structs, shared apply code and recorded logs | Chosen. |

A macro defines each frozen struct with its migration, so a new field is a compile error until it has a value for old data. Only
what differs is kept: the old scheduler, exit code 0 and the old failure limit. Format 1 has no version in its commands, so format 2
is its 18th variant, at one byte for each control command.

Shared apply code can drift. So release 0.1 generated 5,200 random commands of every kind, applied them, and wrote a snapshot after
each 100 (155 KB). The test applies them again and compares bytes, in 0.1 s. It caught the very next change: counting failures by
agent also filled the new field for old entries, while the migration left it empty. The 87 other tests of the control shard passed.

## Smaller decisions

- Chunk placement hashed a postcard encoding. It now builds the same bytes itself; ten shard numbers from the release pin it.
  The digest of an array in a match key still hashes postcard bytes, and is pinned in the same way.
- Peer marks had no room for a version, because they start with a length. `80 00` is a zero that no encoder writes, and marks one.
- The release takes a snapshot only after 128 MiB of entries. Refused submissions of 2 MB are logged and leave no state, and they
  compress a thousandfold, so a data directory with a real control snapshot fits in 170 KB.

## Format 3: one struct for every format

Format 3 adds and removes fields in a dozen places. With frozen structs, each one would have needed a twin for format 2, a value in
the twin of format 1, and a format check wherever apply writes it. Format 1 alone had 400 lines of twins and four such checks.

| Option | Judgement |
|---|---|
| A second set of frozen structs | About 450 more lines, and a second flag in live apply code. |
| A frozen copy of the state machine of format 2, migrated at the first new command | No flag at all, but about 1,500 lines twice. |
| Fields that declare their formats (`AddedIn`, `RemovedIn`), as Kafka's message schemas do | Chosen. One line for each field; the twins of format 1 are deleted. |

The format checks went too. An old command may fill a new field, because the tables make a round trip through the old encoding
before the first newer command, and in each snapshot until then. That resets exactly the fields that an old snapshot lacks. It costs one
encoding of the tables for each upgrade. What remains is the rule that an old command keeps its effect on old fields. To change
such an effect on advisory state, remove the field and add a new one: the upgrade then forgets its value.

The format is a scoped thread-local, because serde passes no context to a field. 7501a6a recorded 6,000 more commands for the test,
some after segments of format 1. The test now also checks the invariants of the control state after each command.

## Test data of format 3

Commit 9b88d96 recorded 18,000 commands of the three state machines, the increments of the tuple shards, and a cluster with three jobs. See
[the bug](bugs/format-3-changed-in-place.md) that made this necessary. The logs of tuple and chunk shards had none since format 1. The program beside the logs ran as an example of `tuplelog-state`, in that directory.

## Test data of format 4

Release 0.3.0 recorded its own logs of the control and tuple shards, with the last change of their apply code. So the next change of an
effect fails a test at once, and needs format 5.
