# Starved servers ended the leases of live workers

**Found by** a model that searched for [restarts under CPU starvation](start-timeout-kills-starved-worker.md), and did not write the leases.

**How it showed.** `tuplelog bench rack-failure --processes 6400 --servers 20 --rate 95000 --server-share 0.16` puts 20 servers on 5 cores. Within 160 s, over 500 open
workers that had never paused were replaced for an expired lease.

**Cause.** Renewals reach the control leader in the heartbeats of the servers. In a second run, the leader mostly had no heartbeat of the last 3 s from 13 to 20 of them,
but its clock ran. It took the silence of its relays for that of the workers. The rule for mass silence only doubles the lease, and the short terms added up their parts of it.
Some of those workers even had a link report at the leader, which was no sign of life.

**Fix.** The lease of a process starts again within a term while most servers of any tuple shard are silent, and no stalled worker moves for half a lease afterwards. If those
servers are dead, no successor could recover either. A link report of the current worker renews its lease. The same command then replaced no worker in 140 s, although
over 4,000 were unheard for 10 s at times. Neither version completes that run.

**Cost.** A machine that is lost during the outage of a shard is replaced up to one lease after that ends. A new leader counts from when it has heard most servers.

**Rejected.** Stopping the lease while over half of all servers are silent: one large rack can hold that many. Stopping it while servers report saturation: all 20 do so
throughout the ordinary benchmark.

**Tests.** `lease_does_not_run_while_most_servers_of_a_shard_are_silent`, `link_reports_of_the_current_worker_renew_its_lease`.
