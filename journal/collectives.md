# Collectives without a counter

## The problem

A Fortran stencil that was ported from MPI needed 85 lines against 49, wrote its own allreduce of O(N²) tuples, and
took 85 ms per step against 3.5. Collectives belong in the client. The hard part is recovery: the usual design
numbers the collectives of a group, but a checkpoint holds only the bytes of the program, and members checkpoint at
different steps.

## Telling one collective from the next

Only the last option was built. The others were rejected by reasoning.

| Option | Judgement |
|---|---|
| The program passes a step number | A number that is not checkpointed, or is used twice, gives a wrong sum, and only after a crash. |
| A counter in a hidden header of the checkpoint | It changes a stored format, and every reader of a checkpoint must strip it. |
| A counter in a tuple, or in `record` | A tuple remains per member for ever. The log of a `record` is trimmed by the next checkpoint. |
| FIFO queues between pairs of members | A keyed take returns the oldest match, and a put is durable before the next call. That is all the order that is needed. Each tuple has one taker, so nothing remains. |

## The shape of an allreduce

One commit with N tuples would have each member put one and read the others. Nobody then knows when a tuple may be
removed until a later collective, which needs the counter, and the last tuples leak. With takes, one commit needs
N (N − 1) tuples. So that is limited to 16 members, or 240 tuples, and larger groups have up to 16 leaders. A tree
with fan-in 16 would need 7 commits for 6,400 ranks. A call can take 4,096 tuples, so blocks of 400 need 3.

| Ranks | Sequential commits | Tuples | Median time |
|---|---|---|---|
| 4 | 1 | 12 | 2.9 ms |
| 16 | 1 | 240 | 6.5 ms |
| 17 | 2 | 32 | 6.1 ms |
| 128 | 2 | 254 | 20 ms |
| 1,024 | 3 | 2,088 | 106 ms |
| 6,400 | 3 | 13,008 | 1,008 ms |

Each time is from one run with three servers and all members on four threads, on 32 cores at a load average near 400.
They are upper bounds. Every sum was checked, and some members reopened and replayed. On that machine the single
commit of 16 ranks gained nothing over the two of 17. It should pay where commits are slow and processors idle,
which is not measured.

The routing key is the group and the recipient divided by 128. With the recipient alone, each member of a small
group would send a request to every shard, and rank 0 of all groups would share one.

A broadcast of 4 MiB to 6,400 ranks would write 25 GiB. Above 32 KiB the sender puts one copy, the recipients read
and acknowledge it, and the sender takes it. The sender alone decides that, so members cannot disagree.
`allgather` still sends each contribution to every leader, because the lengths differ between members.

## Mismatches and versions

The call, its arguments and the version are in a field that templates leave open. In the key they would turn a
mismatch into a hang. A leader passes a failure on before it fails, so every member of a mismatched allreduce gets
the error. Two processes with the same rank are not detected.

## Wildcards

Hiding a tag in the servers would change how stored log entries apply. Failing after a take has returned a message
is too late, and putting it back breaks the order. So the client refuses a take that could match one. With the
natural 7 fields that would refuse ordinary templates: the tests of the client already take with 7 wildcards, and
with 64. Messages are padded to 19 fields.

## Version 2

Two faults were found in use. A job that was cancelled in an allreduce left three messages for rank 3, and rank 3
of the next job with that group name summed them: `[301, 5, 9]` instead of `[4, 8, 12]`, with exit code 0. And
`allreduce(sum(cells))` was fatal when one rank had no cells and passed the int 0, after which a corrected program
diverged from the log.

### Whose message is it

| Option | Judgement |
|---|---|
| Delete the messages of a job when it is cancelled | The servers would have to know the tag, and a job that finishes can leave an unreceived broadcast too. |
| A generation per rank, claimed at the first use | A new rank 3 whose predecessor never joined gets generation 1, and the stale messages with it. |
| A handshake of process ids | It needs a second commit, or state that no checkpoint holds. |
| The job in the routing key (built) | It costs nothing, and also separates two jobs that run at once. |

Outside a job nothing can tell a new rank 3 from a late one: the other members are unfinished processes, which may
come back. There the space stays the scope. A group across jobs needs that too, and gets it with a leading `/`, which
needed no new parameter in four languages.

The key is hashed into the log, so older jobs must keep theirs. The control shard says whether a job or a space is
older than control format 3. A test pins version 1 by a digest of all its calls for 2, 4, 20 and 300 ranks, which was
computed by the code of the earlier release.

### Operands

Version 1 chose its topology from the length of the operand. Members with an int 0 and with a large array would then
wait for different messages, so promotion alone was not enough. Now the topology depends only on the size of the
group. A leader with a large value announces it in the first round, and all then go through rank 0. That adds one
commit to a large allreduce of up to 16 ranks.

Full NumPy broadcasting was rejected: shapes `(3, 1)` and `(3,)` would give `(3, 3)` silently.

`allgather` of 16 x 1 MiB stored 240 MiB. It now exchanges lengths first, so that the limit is checked before a large
value moves, and stores under 32 MiB. `reduce` is an allreduce whose result the other members drop: a failure then
reaches every member, which the next section needs, and the tuples are the same.

After an accepted divergence, a replaying member combined its new operand with the logged ones, and so got another sum
than the members that had not replayed. Values that every rank must share, such as a time step, would then differ for
good. A member now sends its operand or its result to itself too, in the same call, and continues with what it takes.

### Resuming after a mismatch

| Option | Judgement |
|---|---|
| Agree on the layout, then send | Two commits for every allreduce, and the layout itself would be in the hash chain. |
| Leave operands out of the hash chain | A ring of allreduces with unrecorded noise would no longer be detected. |
| Require `--accept-divergence` | It accepts every other difference too, and another operation is not a difference in contents. |
| Abort (built) | Each member logs a record whose hash follows from the chain before the collective. A replay that finds it skips the calls between. |

An abort is safe only if every member has failed and has taken all its messages. So all collectives that wait for
every member share one message pattern, and a message of another pattern or group size forbids the abort. A wrong
`broadcast` has completed at its root, and a wrong call that is still blocked is the frontier of its log. Neither can
be undone without rolling a survivor back.

The record first had exactly the hash of the start. Under an accepted divergence only 32 bits of that are compared, and
each replayed collective searches 256 calls, so a resumed job of 6,400 ranks with 1,000 logged collectives would have
mistaken some call for an abort in about one run of three. The other 32 bits now come from the sequence number.

The first design attempted the collective again in each incarnation. An unchanged program would then advance its
sequence number at each restart, and never count as failing. The job revision was no good trigger either: it changes
when the job starts to fail, so a worker that opened just then would start a second attempt with the wrong program.
The trigger is the number of resumes.

## Groups that form

Version 2 as described above left two holes, and was changed before its release. A wrong `broadcast`, `gather` or `scatter`, or a wrong group size,
could not be resumed. And outside a job, a second launch summed the messages of a killed one.

**Every collective now synchronizes.** A broadcast is a reduction that selects the value of the root. `gather`, `scatter` and `alltoall` carry their values in
the round among all members, up to 16 ranks, and follow a barrier above that. So the first round depends only on the size, every difference reaches every
member before any has returned, and the table of which calls may be aborted together is gone.

**The size cannot be agreed in messages**, because it decides who waits for whom. A member that waits for a rank that does not exist has a blocked call
at the frontier of its log, and has already taken the messages of others.

| Option | Judgement |
|---|---|
| Let a corrected program withdraw its blocked call | It must know that no member has completed, and a follower cannot. The queues are also misaligned afterwards. |
| The number of resumes in the routing key | A job that is resumed while it suspends has workers with two numbers, and other launchers have none. |
| Rank 0 decides every collective | Two commits for each allreduce, and a logged request that still cannot be withdrawn. |
| An atomic rendezvous in the tuple shards | It solves both holes with N tuples, but adds a kind of waiter that owns a payload, and a frontier call that a replay may drop. |
| The launch from process names, or from a variable | A reused value gives wrong numbers again. |
| A gate in the memory of the control leader | It catches sizes without stored state, but two launches still share their queues. |
| Membership in the control shard (built) | One commit for each group, before its first message. |

The control leader holds the requests until each rank has one, and logs the members. A membership never changes and arrives with `open`, so a join needs no
sequence number, no state in the checkpoint and no request in a replay. Until the group forms nothing is logged, so any correction resumes. The id of the
group is in the routing key, which replaces the job there: a message can reach only the process that formed the group with its sender.

A request can outlive its process, and a group that formed with a dead one would wait for it. So the leader first asks for all requests again.

The price is that a name cannot be reused with other partners, as with an MPI communicator. Members that agree on a size that is too small form a valid
group, which nothing can tell from an intended one.

Fortran stores a result in place, so a root with another shape, or one `real32` array among `real64` ones, failed only at the copy, after the others had
continued. Such a member now adds the layout that it needs to its signature, leaders pass it on, and whoever computes the total compares it.

A replay first looked for an abort only where the program called a collective. The usual correction of a collective under a wrong `if` removes it, so
now every call skips the aborted attempts before it.

The audit found that a member which was paused or dead during the mismatch had not logged its abort when the job failed, so its corrected call diverged.
Completing its attempt under the new program would need a proof, while R26 holds it, that the attempt has failed. Instead, the members make one more
collective after their aborts, and only then report the error. The job thus runs the old program until all have aborted. That collective depends only on
the abort record, and also agrees on the number of resumes, in case a suspension fell between two aborts.

The version now belongs to the process instead of the space, so a new launch in an old space forms groups too.

| Sequential commits, tuples | 16 ranks | 128 ranks | 6,400 ranks |
|---|---|---|---|
| `broadcast`, `gather`, `scatter` before | 1, 16 | 1, 128 | 2, 6,400 |
| `broadcast` | 1, 256 | 2, 255 | 3, 13,040 |
| `gather`, `scatter` | 1, 256 | 3, 383 | 5, 19,440 |

These are the milliseconds for each of 200 calls with one integer from C, in three alternating runs on an idle 32-core machine with three servers. A
`broadcast` or `gather` now costs what an `allreduce` does, which is about twice as much as before from 16 ranks on.

| Before, after | 4 ranks | 16 ranks | 32 ranks |
|---|---|---|---|
| `broadcast` | 1.1-1.2, 1.3-1.5 | 1.6, 2.9-3.4 | 1.9, 3.5-3.7 |
| `gather` | 1.1-1.2, 1.2-1.4 | 1.4-1.5, 3.0-3.4 | 1.6-1.7, 4.7-5.1 |
| `allreduce` | 1.3-1.4, 1.2-1.4 | 2.8-3.3, 3.1-3.4 | 3.0-3.3, 3.0-3.2 |

## The stencil

Its driver has 37 lines of code, and that for MPI with restart files has 49. Its README has the times.
