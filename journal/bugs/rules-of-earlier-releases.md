# Processes and spaces from before 0.3.0 keep the bugs of their release

A known issue of 0.3.0, recorded by the models that fixed those bugs.

**How it shows.** In such a space, [a vector does not match itself in the other order](vector-order-in-keys.md), and
[a batch is split](put-many-partial-on-one-shard.md). Such a process forms no groups, so equal ranks get no error, and only some of its mismatched
collectives can be aborted.

**Cause.** Match keys and the calls of a collective are hashed into the logs, and the keys choose the shards of stored tuples.

**No fix was built then.** A refusal would leave the calls of a replay alone only if it applied to live calls, and there it would stop correct jobs: two
Fortran programs match each other's vectors, and the template does not show who put the tuple. Members of a group replay to different points, so they
share no call at which all could change their version. A new space, such as that of `job branch`, has the current matching.

**Closed** later by [refusals and a copy](../old-spaces.md).
