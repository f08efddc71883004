# `restore_file` during an exchange panicked

**Found by** a model that tested the clients, and did not write them.

**How it showed.** Between `start_exchange` and `wait_exchange`, `restore_file` panicked, and so did `wait_exchange`.

**Cause.** Its check of the incarnation is a call of the session, which took the output of the exchange for its own.

**Fix.** `restore_file` and that check are refused during an exchange, like every other call.

**Test.** `test_file_calls_during_an_exchange_are_refused_and_keep_its_result`.
