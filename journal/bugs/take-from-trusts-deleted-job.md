# `take_from` reported a running member as ended

**Found by** a model that tested the operator's commands, and did not write them.

**How it showed.** An external process had called `take_from("member-0")` during one job. While it was cut off for 3 s, that job was deleted and
the group was submitted again. Its next call returned none, which was logged, while the new `member-0` ran.

**Cause.** The client trusted its watched view without a bound, because "the members that have ended stay so". That holds for one group, but
`job delete` frees its name. A stale answer that the group is missing likewise failed the call.

**Fix.** A view ends or fails a wait only if it is at least as new as a linearizable read that began during the call. A member needs no read for
its own group, whose job outlives it, so collectives are unchanged. Never reusing the name of a group was rejected: it would end the cycle of
`job delete` and `run`.

**Cost.** Outside the group, one request to the control shard for each call that names an ended member.

**Test.** `stale_view_neither_ends_nor_fails_a_take_from_a_member_of_the_next_job`.
