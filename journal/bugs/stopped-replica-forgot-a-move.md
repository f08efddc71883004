# A stopped replica voted again without the mark of a moved peer

**Found by** a model that read the code of announcements. It was reproduced in the tests of replication, and not on real processes, where no
command is known to panic.

**How it showed.** A panic stopped replica A. The directory of B was moved, and admitted with the answers of A and C. B and C then committed
entries. After a restart, A and the *source* of the move elected a second leader in the same term, without those entries.

**Cause.** A moved replica votes only once a majority has synced its new mark. A stopped replica handled no message, and answered that it
needed no announcement, as a retired one does. But it is reopened, and so is one that three failed reads have stopped.

**Fix.** A stopped replica syncs announced marks, as an [unreadable one](read-error-costs-more-than-a-replica.md) does. That does not use its Raft node.

**Rejected.** Answering that it still needs the announcement. A rebooted peer would wait for as long as the replica stays stopped.

**Cost.** One sync for each peer that starts without a marker meanwhile.

**Test.** `replica_that_was_stopped_during_a_move_forms_no_majority_with_the_source`.
