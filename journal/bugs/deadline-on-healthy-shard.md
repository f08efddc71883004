# A blocked take passed its deadline on a healthy shard

**Found by** a model that tested the core, and did not write it.

**How it showed.** With one of 5 servers dead, 20 of 30 takers with `deadline=3` failed within 100 s.

**Cause.** Only a query for routes showed that the shard of a blocked request was healthy. Every 16th goes to any server, dead ones too, which left a gap of 4 s.

**Fix.** The health checks that the session already sends to the leader count too.

**Cost.** None known.

**Test.** `deadline_does_not_apply_to_a_blocked_take_whose_leader_answers_health_checks` in `crates/tuplelog-session/tests/scripted/faults.rs`.
