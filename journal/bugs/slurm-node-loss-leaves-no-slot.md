# After the loss of a node, a Slurm job idled until its time limit

**Found by** a model that tested the deployment files on a real Slurm, and did not write them.

**How it showed.** 12 processes ran on 3 nodes of 4 CPUs. One node died, and only 2 of its 4 processes got a slot. The
coupled job was still blocked after 200 s, with a fourth node idle.

**Cause.** Each agent had one slot for each CPU and one spare slot, and Slurm does not replace a node.

**Fix.** The default of `--spare-slots` is now ceil(slots / (nodes - 1)), so one loss is recovered in place, and no
survivor stops. If nodes are lost, and processes have had no slot for the heartbeat timeout while none finished, the
script suspends and requeues. The last condition keeps a task farm, whose queue is never empty, in its allocation.

**Rejected.** Only the requeue: it stops every survivor, and waits in the queue, for the most ordinary fault.

**Cost.** After a loss, nodes run more workers than they have CPUs: twice as many if there were two nodes.

**Tests.** `spare_slots_take_all_processes_of_lost_node` and `node_loss_without_free_slot_requeues`, in
`deploy/tests/slurm_scenarios.py`.
