# A branch or an export failed while one follower lagged

**Found by** a model that investigated an observation of another model, and reproduced it on three servers.

**How it showed.** One server was cut off from its peers, but not from the client. `tuple export` failed in 5 of 5 attempts with "a tuple is gone, or a replica
lags; try again". `job branch` has the same code, and `tuple list` showed live tuples without their fields.

**Cause.** A command sent each fetch to the next replica, and took the first miss for a freed payload.

**Fix.** A command fetches from the leader. After a miss it sends a request that only the leader answers, which corrects its route, and fetches once more.

**Rejected, by reasoning.** The preference for the leader alone: the route of a chunk shard may come from the lagging server, and no listing corrects it.

**Cost.** Followers no longer share the reads of a command, and a freed payload takes three requests instead of one. Neither was measured.

**Test.** `export_and_branch_succeed_while_a_follower_lags`.
