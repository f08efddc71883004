# Pauses of servers started a standby

**Found by** CI: `failures_of_servers_start_no_standby_and_hide_no_silent_machine` failed once under load.

**How it showed.** A standby ran for 0.2 s while two of five servers were paused. That run left no trace. With warm standbys, and pauses of random pairs that follow each other at once, 10 of 480 pauses started one.
The order of the test started none in 480, half of them under load.

**Cause.** An agent leaves a paused home without a word. When that continues, it reads the old heartbeats and then reports a growing silence. If both new homes are paused next, it is the only witness. The homes of a shim did the same after
its agent had returned.

**Fix.** A sender tells a former home that answers late to forget it, and an idle shim tells its own. None of 480 pauses then started a standby.

**What remains.** A home that an agent has left by a restart or a failed connection still lists it for two leases. A new leader may believe that home if no other reports within 250 ms.

**Tests.** `former_home_that_was_only_late_forgets_the_sender`, `sender_that_leaves_its_homes_is_listed_nowhere_until_its_next_heartbeat`.
