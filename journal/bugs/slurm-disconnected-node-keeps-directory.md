# A node without a network blocked every later Slurm allocation

**Found by** a model that tested the deployment files on a real Slurm, and did not write them.

**How it showed.** A node lost its IP link and kept the shared file system. Its server ran on, each replacement exited
with `is in use by another server`, and the next allocation never served. If the node was the batch host, nothing
requeued the job, it ended as `TIMEOUT`, and a new submission waited for the lock without end.

**Cause.** The script relied on Slurm to end steps, which needs the network, and took a write to the file system as proof
of health. It also forgot the nodes of the servers at each requeue, so servers lost their rollback markers needlessly.

**Fix.** The file system, which still works, carries the order to stop.

- Before each start of a server, the script writes a record with the node and the step. A process beside each server
  stops it when the record changes. The lock of the data directory still excludes the replacement until then. The next
  allocation takes the last nodes from these records.
- Agents watch a record of the allocation that owns the directory in the same way.
- The batch host pings `slurmctld`, and writes `disconnected` as its heartbeat while that fails. Watchers and waiting
  allocations count this as silence only while their own pings succeed, so an outage of the controller changes nothing.
- A superseded script gets a signal from its heartbeat loop, which also ends its retries of a requeue.
- Each allocation has its own heartbeat file, so an old batch host cannot mask the loss of a new one.

**Rejected.** Watching for the batch host to leave `squeue --format=%N`: that takes `SlurmdTimeout`, 300 s by default, in
which the time limit can pass. A wrapper that is the parent of the server: it would be the task, and Slurm ends a step
with its task, so the wrapper would have to forward signals to keep the clean stop of the server.

**Cost.** One ping every 5 s, and one more read of a file every 2 s for each server and agent. The allocation after a
disconnected batch host waits for one heartbeat timeout. NFS and Lustre were not run.

**Tests.** `disconnected_node_releases_its_server_and_agent`, `disconnected_batch_host_requeues_and_releases_directory`,
`servers_keep_their_nodes_between_allocations` and, for the opposite case, `controller_outage_is_no_disconnection`,
in `deploy/tests/slurm_scenarios.py`.
