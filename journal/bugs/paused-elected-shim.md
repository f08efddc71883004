# One paused shim of a hung agent made its machine suspected

**Found by** the models that wrote the code, as a limit of the election.

**How it showed.** By reading: only the elected shim sent heartbeats for a quarter of the lease. If that was paused too, a hot standby could replace a live worker without an open handle.

**Fix.** Two shims are elected. A timeout for the first was rejected before: on a starved machine, all would follow one by one.

**Cost.** A late agent starts two threads and four connections, instead of one and two.

**Test.** `two_shims_substitute_for_a_late_agent_and_all_for_an_overdue_one`. It replaces the test that expected one.
