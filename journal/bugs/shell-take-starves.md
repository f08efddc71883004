# `tuplelog tuple take` starves beside another consumer

**Found by** a model that tested the core, and did not write it.

**How it showed.** With one other consumer and a put every 2 s, the command got none of 12 tuples.

**Cause.** It waited in calls of 1 s, to handle signals between them. Each call joined the end of the queue of waiters.

**Failed attempt.** 51785c3c made one call. After a signal it opened its process again, to fence that call, print an earlier match and finish. A model that
tested it, and did not write it, found two regressions. Only a first incarnation bypasses a hold, so an interrupted command in a worker stalled a resume
for 30 s. And the second open created a deleted space again. The change was reverted.

**Fix.** The command makes one call with a timeout, and a signal expires that timeout at once. The shard then decides between the match and the timeout,
as for any other, so the incarnation stays usable and no second open is needed.

**Cost.** None.

**Tests.** `take_of_a_command_keeps_its_position_in_the_queue` failed before. `interrupted_command_prints_an_earlier_match_and_finishes_its_process`
and `deletion_of_the_space_ends_a_waiting_command` cover the ends of the call.
