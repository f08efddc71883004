# Workers that fill their own link are restarted as isolated

**Found by** a model that tested the limits of 0.9.0, and did not write it.

**How it showed.** 48 workers of one machine each called `read_all` on 64 MB, over a healthy link of 1 Gbit/s. After 10 s the machine was blamed, and all 48 were killed and moved
while they received at the full rate.

**Cause.** A route query waited behind replies of 4 MiB and expired. Only a whole message ended the resulting isolation, and only fetches counted arriving bytes as progress.
Each part of the call was also repeated after 4 s, which added another reply to the queue.

**Fix.** Bytes that move between a client and a server restart the timeouts of all requests at that server, and end their stall (`router/transfers.rs`).
Nobody is restarted, and the link carries 1.03 times the tuples. A prototype that covered only fetches and queries also restarted nobody, but carried 1.4 times.

**Two exceptions.** A lease renewal keeps its timeout, or it would wait behind data. And a request whose connection has failed twice in mid-transfer is stalled although bytes move: under a policer
that drops long transfers, each new connection would otherwise look like progress.

**Cost.** A request that a server has lost is repeated only when the other transfers with that server pause, or after 5 minutes.

**Tests.** `test_workers_that_fill_their_link_download_once_and_stay`, `request_is_neither_repeated_nor_stalled_while_bytes_of_its_server_move` and
`request_whose_transfers_keep_failing_is_stalled_although_bytes_move`.
