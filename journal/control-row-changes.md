# A control log of row changes

## Problem

The control shard logged commands, and ran the policy in apply. A fix had to keep its bug for old entries, so after seven
formats the state machine had 49 format comparisons and two implementations of the hold. Streams would have added an
eighth set of branches. Apply also had no clock, so an event got its time from a later entry, or after an outage from the
restart.

## What is logged

| Option | Judgement |
|---|---|
| Commands, as before | Entries of 4 to 50 bytes, but every fix is a format. |
| Hand-written changes, such as `SetAgent(process, agent)` | The policy must emit each write twice, and a forgotten one diverges silently. |
| Tables that track dirty keys, and log whole rows | The first plan. A job row holds its 25,600 remaining ids and 8,192 events, so each nested collection would have had to become a table of its own. `mem::take` of a table bypasses the tracking. |
| The structural difference of two versions of persistent tables | Chosen. The policy stays ordinary code on `&mut self`, collections nest, and a snapshot is a copy in constant time. |

`imbl` has such a map with a difference, but its licence, MPL 2.0, is not among those that `deny.toml` allows. The map
here has 330 lines: a B+ tree that never merges nodes, and compares two versions level by level without their shared nodes.

A type with `PartialEq` is replaced whole, and tables deliberately lack that trait. So the compiler refuses a row that
holds a table without `#[derive(Diff)]`. All replicas would agree on an incomplete difference, so the simulator cannot see
one. Debug builds therefore apply each difference of a small state on the leader, and compare the encodings.

The precondition is one version of the whole state, not one for each row. A counter would not do: two leaders could reach
the same count with different histories, so each counts from a random value.

## Costs

`control_log 25600`, an example of `tuplelog-state`, with 3,200 agents. The old figures are the same commands on the frozen
crate, which builds no replies. Both ran once, at `opt-level = 1`, on a shared machine with a load near 60. The time covers
deciding, encoding, decoding and applying, without Raft or a disk.

| Step | Old bytes | New bytes | Old time | New time |
|---|---|---|---|---|
| Open | 53 | 73 to 95 | 3 µs | 11 to 15 µs |
| Commit of a checkpoint | 37 | 112 | 1.5 µs | 16 µs |
| Report of a verification | 6 | 52 | 1 µs | 11 µs |
| `finish` | 5 | 46 | 189 µs | 9 µs |
| Exit | 9 | 172 | 99 µs | 31 µs |
| Submission | 44 | 2.3 MB | 42 ms | 157 ms |
| Assignment of all | 213 kB | 1.0 MB | 24 ms | 86 ms |
| End of a suspension | 4 | 587 kB | 32 ms | 97 ms |
| Resume | 5 | 386 kB | 84 ms | 84 ms |
| Deletion of the space | 3 | 274 kB | 3 ms | 83 ms |

A command of one worker is 4 to 11 times slower, which leaves about 60,000 a second, and costs the same in jobs of 6,400
and 250,000. The old `finish` and exit scanned all processes for further handles; that gain is not due to the log. A
profile is flat: no function has 4%.

## A wrong guess: a slow command only delays

The largest submission, 250,000 processes, logs 24 MB, and its decision took 1.1 s. Before, all replicas stalled together
after the commit. Now only the leader stalls, *before* its entry leaves, and its followers campaign after 0.65 s. The client
then repeats the request at the next leader. A submission, suspension, resume, cancellation and deletion on three local
servers took 11 elections and 18 s, and nothing bounded that.

Longer election timeouts would slow every failover, and a command in bounded steps is not atomic. So above about 35,000
processes the working copy moves to a thread, which its constant-time copy makes simple. The same five commands then took
1 election and 11 s. Smaller states stay inline, which keeps the simulator deterministic.

## Earlier formats

The old state machine is frozen in `tuplelog-migration`. Replies and queries were removed by making them private and
deleting what the compiler then called dead. All recorded logs still give their recorded snapshots. So did 1,490 further
random logs of 500 commands from the code of 0.6.0, and the state after each of those commands converted to consistent tables.
One more batch of 10 logs is missing, because 0.6.0 itself panicked in it, at a checkpoint of a process whose finish it had
published. The cause was not traced; the conversion therefore takes "finished" from the feed, and not from the row.

The first plan converted the state in apply, at the first new entry. The conversion would then have been a stored effect,
frozen for ever with the rows that it produces. Instead the first entry holds the whole converted state, so the conversion
is living code and can call the policy.

Old groups never declared whether they open. `stream_count = 0` for every group without an open would refuse the open of a
job that was suspended before it started, or that had failed on an import. So 0 needs evidence: a process that succeeded,
or one that was started while none failed. Both wrong guesses fail the job before any call, and `job update` corrects them. A trial by
another model showed that a wrong 0 is safe only if a refused open fails its worker, since `model | tee` hides the exit code.

The same trial found two more faults. A worker that was killed between `finish` and its exit became only an event, so its job
exited with 0 where 0.6.0 had given 1; the job now remembers it. And adding `stream_count=0` to a `spawn`, the upgrade step for
plain commands, changed the hash of the logged call; only counts above 1 are hashed now.

Every running job gets a closed replay barrier, not only a held one. The upgrade restarts all workers, and its steps edit
their programs, which no stored fingerprint could notice.

A trial of a downgrade found that release 0.6.0 started on upgraded data instead of refusing it: the version in `store.json`
had not been raised. A compile-time assertion now ties it to the formats of the shards.
