# `tuplelog tuple take` starved beside another consumer

**Found by** a model that tested the core, and did not write it.

**How it showed.** With one other consumer and a put every 2 s, the command got none of 12 tuples.

**Cause.** It waited in calls of 1 s, to handle signals between them. Each call joined the end of the queue of waiters.

**Fix.** It makes one call. After a signal it opens its process again, which fences that call. It prints a match that came first, and finishes.

**Cost.** One more open after a signal. The take of a paused command stays in the queue for up to 30 s, like that of any client, instead of 1 s.

**Tests.** `take_of_a_command_keeps_its_position_in_the_queue` and `interrupted_command_prints_an_earlier_match_and_finishes_its_process`.
