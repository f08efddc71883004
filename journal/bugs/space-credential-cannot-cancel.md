# A credential for one space could not complete `job cancel`

**Found by** a model that tested the tools of operators, and did not write them. After a `job delete` whose job had left a large tuple, `job cancel`
and `process finish` exited with 1 and freed no chunks: "the credential is only for space", for that very space.

**Cause.** Those commands look for the chunks of interrupted puts, and named the producers. The control shard had forgotten a producer, and so
could not confirm its space.

**Fix.** The requests name the space instead, and each shard compares that with the space in its own rows. The client names it, not the
server: two connections could have different ids for one name, and a listing for the old space would then free live chunks of the new one.
Skipping forgotten producers needs no new request, but `job delete` frees the chunks of exactly those.

**Cost.** Two requests of wire version 14. Until `upgrade finish`, the commands send the old ones. In this case they then succeed with a warning, and
leave the chunks to a later command.

**Tests.** `test_space_credential_cancels_a_job_after_a_job_delete`, and `each_credential_runs_exactly_its_documented_commands`.
