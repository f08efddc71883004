# The Slurm script kept running a removed server

**Found by** a model that tested the deployment files on a real Slurm, and did not write them, as a lead.

**How it showed.** After `node remove`, every allocation started the server, and it counted in the choice of nodes, so two
real servers could share a node while it had one to itself.

**Cause.** The script started one server for each data directory, and never asked the cluster.

**Fix.** It reads `removed_servers` from `status`, and writes `removed` to the record of the server, which stops it and
keeps later allocations from starting it. A name that a current store also has is not removed. The record may be stale
after `node activate`, and the cluster may then need that server to answer at all, so the server also starts when
`status` has failed for the heartbeat timeout plus 30 s.

**Cost.** A removal or an activation takes effect at the next query, within about 30 s.

**Test.** `removed_server_runs_only_after_activation`, in `deploy/tests/slurm_scenarios.py`.
