# A stalled worker stays while the servers are partitioned

**Found by** a model that tested the servers, and did not write them.

**How it shows.** Four of seven servers are cut off from the three around the control leader, and one worker machine from those four. Every shard has a majority. That worker had
not moved after 90 s, while another one completed 79 steps. Without the partition of the servers it moves. 0.4.0 fails too.

**Cause,** from reading. `build_topology` leaves out the servers that the control leader does not hear, so no link to them is blamed. `list_stalled_processes` also lists nothing while
the relay of renewals is interrupted.

**Fix.** Both rules protect survivors: if those servers are really down, calls stall on every machine, and no worker should move. So each agent probes one unheard server every 2 s, and
reports a prompt echo. For two leases after such a report, a failed connection from a worker machine to that server is a bad link, and the server is no part of an outage. The cover needed no
change: it already ranks a server last that cannot be evicted. A stalled worker also keeps reporting its links to unheard servers, which it used to drop.

**Cost.** One empty probe or connection attempt from each agent every 2 s, while a server with replicas is silent.

**Tests.** `stalled_worker_leaves_for_silent_servers_only_if_another_machine_reaches_them`, and the probe `test_stalled_worker_moves_during_a_partition_of_servers`.
