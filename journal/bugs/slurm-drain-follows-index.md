# A drain moved to another Slurm node

**Found by** a model that tested the deployment files on a real Slurm, and did not write them.

**How it showed.** node2 was drained. In the next allocation the healthy node4 was draining, and 2 of 6 processes had no
slot.

**Cause.** A drain belongs to the id of an agent, which is in its data directory. That was named by the index of the
node in the allocation.

**Fix.** It is named by the node.

**Rejected.** Ending a drain when its id registers from another host: the bad node would get workers again.

**Cost.** On other nodes, the agents of the last allocation must first expire, which takes one or two leases. They are
then listed as down for 15 minutes.

**Test.** `drain_stays_with_its_node`, in `deploy/tests/slurm_scenarios.py`.
