# A command accepted what the servers refuse, and hung

Found by a model that tested the guards against bad input, and did not write them.

**How it showed.** `run` of 3,200 groups with 200 variables each retried forever. `init --tuple-shards 20000` made a cluster that never served.

**Cause.** The client had its own idea of each limit. A server closes the connection of a request that it will not decode, which looks like a
transient fault.

**Fix.** The operator's client decodes each control request as a server would, before it sends it. The shard count has one constant.

**Cost.** One more encoding and decoding of each control request of a command.

**Tests.** `job_with_more_variables_than_a_server_decodes_is_refused`, `init_refuses_a_shard_count_that_the_servers_would_refuse`.
