# One slow machine occupies the budgets of a server

**Found by** a model that tested the core under load, and did not write it. The budgets of 0.10.0 caused it; 0.9.0 had none, and exhausted its memory instead.

**How it showed.** While 64 processes behind a link of 50 Mbit/s put large tuples, a put of 1 MB from a healthy machine waited 75 s. While 800 processes behind one link read a cached
tuple, a crashed worker on another machine did not recover in 90 s.

**Cause.** Both budgets were first come, first served, by connection. 48 slow chunks held all upload permits. Cached replies were admitted up to twice the limit at which disk reads were refused.

**Fix.** The connections of one source address share a link, so they share an account. Machines take turns at the upload budget, and while slow frames fill half of theirs, each has a window of what it delivers in 1 s, or one frame.
Above the reply budget, a machine below its equal share is still served. One rule decides about a fetch when it arrives, whether or not it is cached, so the flag in the engines is gone.

**A failed attempt.** At first the window always applied. Another tester showed that a slow frame is not always a slow link: 64 paused writers blocked their machine for 92 s, 2 s each,
and a machine that lost 10% of its packets was 5 to 7 times slower.

**Rejected by reasoning.** Releasing the permit of a slow frame bounds no memory when the link of the server is the slow one. A fixed limit for each machine lets a few slow machines fill the budget.

**What remains.** Dozens of slow machines that upload to one server, or download from it, still delay the others.

**Tests.** `test_throttled_writers_do_not_delay_another_machine` and `test_readers_of_a_cached_tuple_leave_disk_reads_to_another_machine`, with 1 and 12 slow machines, and `test_paused_writers_leave_the_budget_together`.
`test_dozens_of_throttled_machines_do_not_delay_another`, with 64, is expected to fail.
