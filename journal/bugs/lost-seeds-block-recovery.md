# No worker recovers while every seed is down

**Found by** a model that tested the core under faults, and did not write it.

**How it showed.** Five servers had both seeds in one rack, which was lost. Every shard had a majority and the survivors continued, but the `open` of the successor blocked.
`status` had said that the loss of each rack meets the 60 s.

**Cause.** A new client learned addresses only from the seeds. Its agent knew the other servers, and passed none on.

**Fix.** In a cluster with seeds, an agent puts up to 64 addresses into `TUPLELOG_SERVER_ADDRESSES`. The handles of the worker, its commands and its shim start with those.
The value names the cluster id and the seeds, and is ignored if either differs: a restored backup has the id of its original, and must not be led to it.

**Wrong guess.** An agent was assumed to know every server. One that had reached the seed before the others announced themselves knew only the seed until its first probes, and the test
killed the seed before those. An agent now asks again seven times in the minute after its first answer.

**What remains.** A new agent, and a command outside a worker, still need a running seed. The addresses are those at the start of the worker.

**Cost.** Seven more handshakes for each agent, and a delay of 100 ms for each dead seed or server that a new client tries.

**Test.** `worker_recovers_while_the_only_seed_is_down`.
