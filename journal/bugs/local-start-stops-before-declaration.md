# `local start` stops the servers that its remedy needs

**Found by** a model that tested the operator's tools, and did not write them.

**How it shows.** A local cluster of three servers is moved, which loses its rollback markers as a reboot does, and one data directory is lost. `local
start` fails after 120 s, names `node declare-lost`, and stops the servers. That command then finds no server.

**Cause.** `start_and_wait` stops what it has started after any error.

**Fix.** If an existing cluster is not ready in time, the command still fails, but leaves its nodes running and says so. That also covers a cluster
that needs more than 120 s to load its logs, and so could never start. A new cluster, or one of whose nodes has exited, is stopped as before.

**Cost.** A script that gives up after that error must run `local stop`.

**Test.** `local_start_that_times_out_leaves_the_servers_running_for_a_declaration`.
