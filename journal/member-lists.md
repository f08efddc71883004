# A group is a list of its members

**Problem.** `Group(name, rank, size)` let each process declare its own position. Eight workers that meant two groups of four, and forgot the index in
the name, formed one group by chance and logged its results. Three rules tried to notice: a scope for each job, the newest process at each formation,
and a second round of requests before every formation. None could know which four were meant.

**Decision.** `Group(name, members)`. The rank is the index of the caller, so two processes with one list cannot have one rank, and a process
outside the list cannot join. The three rules are gone, and the forgotten index now gives two correct groups. The messages of a collective did not change.

## What a join sends

| Option | For 6,400 members with names of 11 bytes | Finds a different list |
|---|---|---|
| Every member sends the list | 490 MB, by calculation | yes |
| Rank 0 sends the list | 77 kB, and a second kind of request | only if rank 0 is running |
| A digest | 16 bytes each | No: two lists are two groups that both wait. |
| A digest and the name of the next member | 28 bytes each | yes |

The last was chosen. Follow a list from a member that gives it: the first process with another list is named by a request with this one. The leader
finds that process among the waiting ones, or its membership in the state. Refusing every second digest under one name was rejected, because
disjoint groups would get an error only when their joins overlap in time.

A conflict is still confirmed by a second round, since a request can outlive its process. A formation needs none: a dead member with the same list is a member
that has crashed a moment later.

The digest includes the stream index, so the streams of each index form their own group, and the leader has no rule for streams. Job ranks become names
before hashing, so members may spell one list differently. A process hashes a list once.

**Measured.** 6,400 members form in one round of requests of under 50 bytes and one commit, where a formation took two rounds
(`large_group_forms_in_one_round_of_short_requests`). The first barrier of 16 Python threads took 15 to 34 ms, and 19 to 31 ms with 0.6.0. Runs with 2,000
threads on four busy cores varied from 2 to 13 s for every barrier, and show nothing.

## Stored groups

- A group that formed without a list keeps its rank and size, and replays without the control shard. Its first new collective has the leader check
  that the next listed process is the next rank of that same group. Otherwise a group that had formed by chance would continue under a correct list.
- A process from before 0.3.0 forms no groups, and its broadcast waits for no one, so waiting for a formation could deadlock it. It registers its digest
  for the name, without waiting, and another digest is refused.
