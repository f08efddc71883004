# A long download fails its deadline after the loss of a server

**Found by** a model that tested the downloads of the router, and did not write them. 0.10.0 has it too.

**How it showed.** A client with a deadline of 10 s read 48 MB of small tuples behind 20 Mbit/s. When one of three servers was paused, the call failed with `Unavailable`, although the other two filled its link.

**Cause, by reading.** The new routes wait behind up to 32 MiB of fetched tuples on the same connections. Arriving bytes postpone the stall only of a fetch, or of a request that has a target.

**Open.** No fix was built. A longer deadline avoids it. The error names a tuple shard without a leader, so the stalled request is probably a part of the call, and no fetch.
`Fetcher::received_at` could postpone that stall too. But any partial message sets it, so long replies to route queries might then postpone the deadline of every call to a lost shard. A fix needs a time that only the payloads of the call advance.

**Test.** The expected failure `test_long_download_continues_after_the_loss_of_a_server`.
