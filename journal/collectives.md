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

## The stencil

Its driver has 37 lines of code, and that for MPI with restart files has 49. Its README has the times.
