# A credential for one space saw other spaces

**Found by** a model that tested the caveats of the manual, and did not write the code. With a job in another space, the `status` of the
guest had a row "Recovery targets" with the name of that space.

**Cause.** `GetStatus` counted as public, and its reply grew fields about spaces. Reading found five more: the spares of a group with their
last exit, the names of workers whose checkpoints lack a part, the failure in the reason for a quarantine, slow recoveries, and shapes.
The chunks of a tuple were public too, to whoever knew their id, which has a digest of the tuple.

**Fix.** Neither request is public. The server replaces them by `GetStatusOfSpace` and `FetchChunkOfSpace`, as it does for listings. Only its own
engines get those, so they need no upgrade of the cluster. The filter names every field of the status, so a new one does not compile until it is
classified.

A server remembered the id of the space for the life of a connection. After `space delete` and a new space of that name, each fetch on that
connection would have missed for good, and chunks would have inherited that. So a reply that lacks a payload makes the server ask again.

**Cost.** The first fetch of a chunk on a connection of such a credential waits for the control shard, as that of a tuple does. Other
credentials pay nothing.

**Tests.** `test_status_names_no_other_space_to_a_space_credential`, `credential_for_one_space_neither_reads_nor_frees_a_chunk_of_another` and
`connection_of_a_credential_follows_its_space_when_that_is_created_again`. `tools/wire-fixture/tests/authorization.rs` has the rights of six kinds
of credential for every request, and checks generated requests for ids of another space.
