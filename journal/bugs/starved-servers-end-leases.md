# Starved servers ended the leases of live workers

**Found by** a model that searched for [restarts under CPU starvation](start-timeout-kills-starved-worker.md), and did not write the leases.

**How it showed.** `tuplelog bench rack-failure --processes 6400 --servers 20 --rate 95000 --server-share 0.16` puts 20 servers on 5 cores. Within 160 s, over 500 open
workers that had never paused were replaced for an expired lease.

**Cause.** Renewals reach the control leader in the heartbeats of the servers. In a second run, the leader mostly had no heartbeat of the last 3 s from 13 to 20 of them,
but its clock ran. It took the silence of its relays for that of the workers. The rule for mass silence only doubles the lease, and the short terms added up their parts of it.
Some of those workers even had a link report at the leader, which was no sign of life.

**Fix.** The lease of a process starts again within a term while most servers, and most of any tuple shard, are silent. That excuses at most two leases of its silence. No stalled worker
moves until half a lease afterwards. A link report of the current worker renews its lease. With the first attempt, the same command replaced no worker in 140 s, although
over 4,000 were unheard for 10 s at times. Neither version completes that run.

**The first attempt** had no limit, and needed only one shard. A model that tested it, and did not write it, cut two of five servers from the others. Every shard
served, but a dead machine was never replaced. The link reports also counted as renewals in the rule for cut-off machines, so a worker that kept opening again never moved.
Only the expiry of a lease reads them now. The starved benchmark was not repeated after these corrections.

**Cost.** A machine that is lost while most servers are silent is replaced up to two leases later. A new leader counts from when it has heard most servers.

**Rejected.** Stopping the lease while over half of all servers are silent: one large rack can hold that many. Stopping it while servers report saturation: all 20 do so
throughout the ordinary benchmark.

**Tests.** `lease_does_not_run_while_most_servers_of_a_shard_are_silent`, `link_reports_of_the_current_worker_renew_its_lease`,
`silent_servers_postpone_a_recovery_by_at_most_two_leases`, `link_reports_do_not_keep_a_worker_on_a_cut_off_machine`.
