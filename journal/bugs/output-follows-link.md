# The output of a worker followed the link of another user

**Found by** an earlier security review, which left it. A model that tested the guards reproduced it.

**How it showed.** Another user created the `--output-dir` in a world-writable directory, and put a link at the name of
the next output file. The output was appended to a private file of the job's owner.

**Cause.** Neither `run` nor the shim checked the owner of the directory, and the file was opened through links.

**Fix.** `run` checks the path as it does that of a data directory. The shim creates the file exclusively, and appends to
an existing one only if it is its own and no link. Otherwise it adds a random suffix to the name. What it creates is
writable for its user alone.

**Failed attempt.** The shim checked the owners of the path too, and a recovery that was refused ran without output. But
the shim cannot tell the submitter from a stranger. A model that tested the fix, and did not write it, found that no job
started below `/scratch/alice` with two users, and that an upgraded job there lost its output without a message.

**Rejected.** Refusing a directory that others can write: under systemd, the submitter and the agent are different
users. Failing every start with such a file: the names are predictable, so another user could have stopped a recovery
for ever.

**Cost.** An output file cannot be a link, not even one of the owner. On a machine that does not share the directory with
`run`, another user can still create it first, and then read or remove the output.

**Tests.** `link_in_the_output_directory_is_not_followed_and_stops_no_recovery`,
`agent_writes_below_a_directory_of_the_submitter_in_a_world_writable_one` and
`output_directory_that_another_user_created_first_is_refused`.
