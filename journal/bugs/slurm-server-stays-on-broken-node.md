# A server never left a node on which it could not run

**Found by** a model that tested the Slurm script on a real Slurm, and did not write it.

**How it showed.** One of three new nodes lacked the shared file system. Its server was restarted there until the time
limit, the other two waited for it, and the chain ended.

**Cause.** `choose_server_node` ranked the spread over nodes and racks above the exits.

**Fix.** The exits rank first if another server has run since before the failed start. That condition keeps the spread
through an outage of all nodes. Exits are counted for each server and node, so that a broken server does not move the
others, and a run of 240 s resets the count.

**Cost.** After three early exits, two servers may share a node for the rest of the allocation. The loss of that node
then stops the cluster until they are restarted.

**Test.** `server_leaves_broken_node_for_node_of_another_server` in `deploy/tests/slurm_scenarios.py`.
