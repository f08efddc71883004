# `process replay` failed for a worker that waited in a further handle

**Found by** a model that tested the Python client, and did not write it.

**How it showed.** The main thread of an unchanged worker waited in a `take` of a further handle. `process replay` exited with 1, although the program had repeated every call.

**Cause.** The own log counted as repeated only at a call past its end. The further handle ended the program before that.

**Fix.** The own handle also reports its last logged call. Together with a call past the log of any handle, that completes the own log. The end of a further handle [alone does not](replay-completed-by-other-handle.md).

**Cost.** None is known.

**Test.** `replay_may_end_in_a_further_handle_after_the_last_call_of_the_own_log`, on real processes.
