# `tuplelog slurm` started no server behind a missing directory

**Found by** a model that tested the operator's tools, and did not write them.

**How it showed.** `servers/1` was deleted between two submissions. Only `server-0` started, so an intact majority never served.

**Cause.** `prepare_cluster` counted the directories up to the first missing one.

**Fix.** It uses the highest index, and creates the missing directories, whose servers are rebuilt. `restore` now names only the command that knows the layout of its result.

**Test.** `every_server_with_a_directory_counts_whichever_others_are_missing`.
