# `local start` stops the servers that its remedy needs

**Open.** Found by a model that tested the operator's tools, and did not write them.

**How it shows.** A local cluster of three servers is moved, which loses its rollback markers as a reboot does, and one data directory is lost. `local
start` fails after 120 s, names `node declare-lost`, and stops the servers. That command then finds no server.

**Cause.** `start_and_wait` stops what it has started after any error.

**No fix was tried.** The declaration works from a second shell during those 120 s. The tester suggested a line in the manual, which now has it; the
message does not say so.

**Test.** `tools/known_issues/local_start_stops_before_declaration.py`, which is expected to fail.
