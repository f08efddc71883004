# A worker took the durable checkpoint although its agent could have got a newer one

**Found by** models that tested recoveries and survivors, and did not write them.

**How it showed.** Recoveries of 71 to 80 s, when the download took over 20 s, when the agent restarted during the open, or when the agent had
`--checkpoint-memory 0`.

**Cause.** The session treated anything but a copy within 20 s as "no copy". It did not ask an agent that keeps no copies itself.

**Fix.** The agent says every 2 s that its search or download goes on, and the 20 s count from its last message. After a disconnect the session
asks again until then. Every agent downloads for a restore.

**Cost.** A recovery whose agent stays away waits 20 s before it uses the durable checkpoint. It used not to wait.

**Test.** `recovery_waits_for_an_agent_that_restarts_and_for_a_download_that_advances` in `crates/tuplelog-session/tests/scripted/peer_checkpoints.rs`.
