# A recovery ignored the copy of a holder that was blamed, paused or not yet heard

**Found by** models that tested recoveries and survivors, and did not write them.

**How it showed.** A process replayed from its last flush and resumed after 71 s, although a running holder had its checkpoint. One filtered link of
the holder was enough, or a pause of 6 s. After a change of the control leader, it restored the older of two copies.

**Cause.** The search was made once. The leader left out every holder that it would not have chosen for a new copy, a new leader answered as
soon as it knew any holder, and the agent took one failed request for "no copy".

**Fix.** The leader lists every agent that has reported a copy and is not lost, with the id of that copy. The search asks again every 0.5 s while
one of those ids is newer than what it has found, for at most 15 s, and repeats a failed download once. A new leader answers after the first report of every
agent, or after 2 s if it knows of a copy, or after a lease. A standby does not wait for the machine that it replaces.

**Rejected.** Listing blamed holders last, without ids: the search could not tell a holder that is worth waiting for from one that is not.

**Cost.** A holder that dies just before a recovery delays that until its lease ends, even if the other copy is only one period older. One that the
leader hears and the new agent cannot reach delays it by 15 s.

**Tests.** `search_waits_for_an_absent_holder_and_reports_its_progress_throughout_the_download` in `crates/tuplelog-agent/src/checkpoint_store/tests.rs`, and the
last two tests in `crates/tuplelog-service/src/control/tests/holders.rs`.
