# One invalid put could exhaust the memory of every leader

**Found by** a model that reviewed the design, and did not write it. It was found by reading; no client of the project sends such a put.

**How it would show.** A chunked tuple may claim 16 PiB without storing a chunk. Freeing it collected 2^32 chunk ids on the thread of the heartbeats. The outbox is
replicated, so each later leader would do the same.

**Fix.** The work of a release no longer depends on the claim. For a value of over 256 chunks, each chunk shard gets `ReleaseValue`, and lists what it has. The ids
of other values are generated in rounds of 16,384. Until wire version 13 is active, all values use those rounds, which bounds the memory but not the time.

Refusing a length above the capacity of the cluster was rejected. A leader knows that only for servers with quotas, and a capacity that shrinks would refuse a
put whose chunks are stored. Rounds alone would block one outbox for hours.

**Cost.** A batch of over 16,384 chunks takes one round trip for each round. The log is unchanged, since a leader proposes the same `Release` commands.

**Test.** `claimed_length_of_16_pib_costs_one_request_for_each_shard`, `every_chunk_is_released_on_its_shard_in_bounded_rounds` and
`release_of_a_value_frees_its_chunks_and_no_others`.
