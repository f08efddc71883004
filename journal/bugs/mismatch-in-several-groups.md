# A mismatch in several groups cannot be corrected

**Found by** a model that tested groups and collectives, and did not write the code.

**How it showed.** Two groups had the same mistake, and one rank of the second was late. The first group failed the job. The
corrected program then diverged in the second (2 of 2 runs).

**Suspected cause.** An abort waits only for the members of its group, and the failure stops all other processes wherever they
are. The wrong call of the second group is logged without an abort, so a changed program cannot skip it.

**Open.** No fix was built. These were considered, from the code:

- *Fail the job only once every open collective has ended.* The late rank may compute for hours, or wait for a failed process.
- *Abort the logged attempt at the resume.* An abort is safe only if no member has a result, and all messages are taken. The log has just the hash of the
  wrong call, and its message may have reached a member that has since completed. It needs a protocol that retracts messages, and so new calls.
- *Accept the divergence, and let the member meet its own old message as a mismatch.* A member whose call has not changed would complete, while this one
  waits for its abort for ever.
- *Keep the job running until all its other workers are blocked or have failed.* That is always correctable, but one healthy group would hide the failure for the rest of its run.

Running the old program with a high `--max-failures`, until every group has aborted, works around it: the program of the test then finished (one run).

**Test.** `test_mismatch_in_several_groups_can_be_corrected`,
expected to fail.
