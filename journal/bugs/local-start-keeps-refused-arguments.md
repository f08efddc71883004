# `local start` kept server arguments that the servers had refused

**Found by** a model that investigated an observation of another model.

**How it showed.** After `local start -- --no-such-option`, every `local start` without server arguments failed with that option.

**Cause.** The options were stored before the start, and an empty list of arguments means the stored one.

**Fix.** If a node exits during the start, the previous server arguments are stored again.

**Cost.** After such a failure, valid new arguments must be given again too.

**Test.** `failed_start_keeps_the_previous_server_arguments`.
