# `local start` kept server arguments that the servers had refused

**Found by** a model that investigated an observation of another model.

**How it showed.** After `local start -- --no-such-option`, every `local start` without server arguments failed with that option.

**Cause.** The options were stored before the start, and an empty list of arguments means the stored one.

**Fix.** If a node exits during the start, the previous server arguments are stored again.

**The first version was incomplete,** as a model found that tested it and did not write it. On a running cluster no server starts, so `--no-such-option` was stored.
The command now parses the arguments first. A value that only a starting server refuses is still stored there; the next start names it, and other arguments replace it.

**Cost.** After such a failure, valid new arguments must be given again too.

**Test.** `failed_start_keeps_the_previous_server_arguments`.
