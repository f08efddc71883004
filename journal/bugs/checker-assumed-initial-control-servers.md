# The simulator reported a cut-off worker as a restarted survivor

**Found by** seed 1008300600, the only failure of 7,500 seeds at 95ea4197.

**How it showed.** Worker 3:17 was replaced by its standby, "although its lease was valid".

**Cause.** The checker was wrong. A partition put the worker with servers 0, 2, 4 and 5, and its agent was dead. The control shard had moved to servers 0, 1, 3, 4 and 6,
so its majority was on the other side, and the worker was silent. The checker took the five initial servers for the control shard, and so put the leader beside the worker.

**Fix.** The checker finds the possible leaders from the placement of the control shard. It no longer excuses a worker beside the real majority. While the members change,
it assumes that one may not vote, and so allows more leaders.

**Wrong guess.** That it concerned the borrowed slots of a hold, whose check had just changed.

**Test.** That seed fails with the old checker at 7eaec043.
