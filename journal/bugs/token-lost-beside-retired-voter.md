# A replica lost its token, and a retired third voter could not end its exclusion

**Found by** simulator seed 357, after another fix had changed its schedule. The [open seeds](../seed-campaigns.md#still-open) 52177, 7 and 5000033047 have the same symptoms, but were not rerun at their commits.

**How it showed.** One replica was retired for an old disk, and the other two had rebooted or been superseded. They waited for each other and for the retired one without end.

**Cause.** One of the two had [excluded](../exclusions.md) the other, and could not cancel its token. A retired replica answers for no mark. The seed lost the token in two ways:

- A superseded process takes the marks of its successor for proof of an old disk, and retires its replicas in memory. That discarded the tokens, which the successor still needed.
- A replica redeemed its token although the excluded peer had returned, and only the third voter was late. It lost power before it had recorded that, on a full disk.

A replica that was also catching up named only its running peer, so `status` printed no command.

**Fix.** Only the deletion of a replica discards its token. No redemption starts before the log has synced a write of this boot, or while only the third voter is late. The model allows a proof at any time, and
needs no discarding, so it covers both. A blocked readmission names the third voter in every stage.

**Wrong guess.** That a pending write shows a disk that cannot write. A replica that is being verified writes nothing.

**What remains.** A crash within the one write after a redemption, together with the loss of the third voter. `status` then prints a command. Closing that window needs a redemption in two steps,
around that write, with a claim that a cancellation can still take. It was not built.

**Cost.** One more sync in a reboot beside a dead server.

**Tests.** `superseded_process_keeps_the_token_of_its_successor`, `token_is_not_redeemed_while_the_log_cannot_write` and `token_is_not_redeemed_while_only_the_partner_is_late`.
