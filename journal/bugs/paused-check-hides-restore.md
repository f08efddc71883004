# A program that was paused during its check wrote to restored servers

**Found by** a model that read the check for restores, as a lead. Another reproduced it on real servers.

**How it showed.** 24 programs were stopped 20 ms into a put, and all servers were restored from a backup that lacked their earlier put. After SIGCONT, 2 and 3 of
them in two runs went on writing. None did if it was stopped before that put.

**Cause.** The first write to a server waits for a ping on a verified connection. That answer had arrived before the restore, and was read after it. It verified
a connection that was opened only then, and that one verified all later ones.

**Wrong guess.** That the report was false, because a local cluster never showed it. The servers must return on the same ports.

**Fix.** A check that took more than 2 s is repeated, at most twice, since every check is long on a slow link.

**Rejected.** Opening the connection before the check starts. That has no gap, but adds a round trip to each first write, and the session does not see connections open.

**Cost.** One more check after each outage of over 2 s; not measured.

**What remains.** A pause through the whole restore that starts between the end of the check and the TCP handshake, or in the last repetition. It was not reproduced.

**Test.** `answer_that_may_precede_a_pause_of_the_program_verifies_no_connection` fails without the fix.

**Closed** for `tuplelog restore`, which [gives the copy a new identity](../backup-and-restore.md). What remains above takes a restore by hand, which the manual no longer describes.
