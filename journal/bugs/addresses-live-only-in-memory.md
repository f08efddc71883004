# With the seeds down, a restart forgot every address

**Found by** two models, which tested the operator's tools and recorded histories under faults. Neither wrote the code.

**How it showed.** Each machine had its own cluster files, and the only seed was dead.

- A restarted server never rejoined, so an intact majority blocked.
- An agent found no server after SIGHUP, so no worker recovered.
- A spare from before a rolling restart found no server. Each one took a lease, and its machine was blamed: 85 s with 6 agents.

**Cause.** The address book was only in memory, and a server took a new port at each start. A worker had the addresses of the time of its launch.
Tests missed it because nodes that share a cluster directory also share the rendezvous directory.

**Fix.** Servers and agents keep their book in `server-addresses`, which they check each second. Saved addresses count as failed, so they are tried, but
never hide the answer of a seed. Workers, their commands and their shims read the file of their agent whenever they connect anew. A server prefers its last
port, because two servers that restart together have no other way to meet.

**What remains.** A node with an empty data directory needs a seed. So do servers that all change their addresses at once.

**Cost.** One small file with a sync at each change of an address, and one read at each `open`, only with seeds.

**Test.** `tools/testbed/regressions/test_seeds.py`.
