# Leaders by load

**Problem.** With Zipf keys on 20 servers, the hottest key has 7.5% of the calls and its server had about 15%, because it led two
tuple shards like every other. Its network limited the cluster.

| Option | Verdict |
|---|---|
| Move replicas by load | Copies gigabytes to follow a key that may cool in a minute. A follower's share of the packets is small. |
| Each leader decides for itself | Two can choose the same target, and the planner would move them back to their preferred servers. |
| Weight the planner's leaders by the latest rates | Noise and the phases of a job move leaders continually. |
| **Weight them by a snapshot of averaged rates** | Chosen. The planner stays a pure function, and is idle between snapshots. |

Only the last was built. The load is the number of proposed commands, not of tuples: a batch of 64 costs one request.

Four rules prevent flapping:

- A snapshot lasts at least 20 s, and averages the busy time before it.
- A transfer must leave its target 10% below the present load of its source.
- A snapshot outlasts idle periods. Otherwise each compute phase would restore equal counts.
- A new control leader has no snapshot. If the shards have been used, it moves no tuple leader for its first 4 s.

In the planner's test, with 40 shards on 20 servers and one shard four times as busy, that shard's server leads no other, which
lowers its share from 11.6% to 9.3%. Noise of 4% then moves nothing. Two shards for each server are coarse: some other server
leads three. Leaders are not balanced between the engines of one server.
