# Credentials that are read-only, or for one space

**Problem.** Everyone who wanted to look at a run needed a credential that can run commands on every machine. None of the rejected options was built.

## Who signs

| Option | Judgement |
|---|---|
| Keep the key of the authority | Existing clusters have none, so they would need a renewal and a stop. |
| Issue a reader at `init` | The same, and spaces do not exist yet. |
| A table of tokens on the control shard | Revocable, but each handshake would wait for that shard, and agents too. |
| The key of the clients signs | Each worker machine could issue credentials. |
| *Chosen:* the key of the servers signs | No new secret, and a running cluster needs no change. The verifier accepts that issuer only for a certificate that names a restriction. |

## What one space means on a data shard

The first plan was to compare the space in the header of a call. That is no isolation: a shard does not know the space of a process, so a call with the own
space and a foreign process id fences that process, `Gather` reads its log, and tuple ids are consecutive.

| Option | Judgement |
|---|---|
| The space in each session row | A stored format, and whoever names a future process id first would own it. |
| The process ids of each space in the cluster map | Each `tuple put` command would change the map of every server. |
| A signed ticket from `open`, shown on each connection | New state in the router, in datagrams and in forwarding. |
| *Chosen:* the server asks the control shard about each id, once for each connection | Nothing stored, and nothing on the path of other credentials. The refusal meanwhile is an ordinary transient one. |

A fetch of tuples and the listings are rewritten to forms with the space. The chunks of tuples are not checked by process, because `job delete` forgets
the producer of a live tuple. Their ids have the digest of the tuple.

One exhaustive match gives each request its roles and the ids that it names. It replaced one that covered only the requests to shards.

## Submitting jobs

A credential that may submit jobs to one space was not built. Its job could read the credential of the workers, so the limit would only look like one.
It needs agents that start workers as another user, each with a credential for its space.
