# The output of a worker followed the link of another user

**Found by** an earlier security review, which left it. A model that tested the guards reproduced it.

**How it showed.** Another user created the `--output-dir` in a world-writable directory, and put a link at the name of
the next output file. The output was appended to a private file of the job's owner.

**Cause.** Neither `run` nor the shim checked the owner of the directory, and the file was opened through links.

**Fix.** Both check the path as they do that of a data directory. The shim creates the file exclusively, and appends to
an existing one only if it is its own and no link. What it creates is writable for its user alone.

**Rejected.** Refusing a directory that others can write: under systemd, the submitter and the agent are different
users. Failing every start with such a file: the names are predictable, so another user could have stopped a recovery
for ever. A first start fails with the cause, and a recovery runs without output.

**Cost.** An output file cannot be a link, not even one of the owner.

**Tests.** `link_in_the_output_directory_is_not_followed_and_stops_no_recovery` and
`output_directory_that_another_user_created_first_is_refused`.
