# After a `chmod` of the rendezvous files, two intact servers formed no majority

**Found by** a model that tested the servers under faults, and did not write them.

**How it showed.** One server was down, the rendezvous files got a `chmod -R` or were copied over themselves, and a second server crashed before the first returned. No shard had a leader.

**Cause.** The change time of its file identifies a token. With another one the token could not be cancelled, so only the dead third voter could end the [exclusion](../exclusions.md).

**Fix.** A cancellation has to show only that the token was never redeemed, and a redemption removes the file. So it accepts a file whose birth time is the stamp of the token. For a file that
is replaced or removed, and for a file system without birth times, each replica checks its token every second. If that is invalid, it ends the exclusion through the third voter, and gets a new one.

**Rejected.** Cancelling any file of that name, and redeeming a restored file. The model finds a lost commit for each.

**Wrong guess.** That a hard link could bring a redeemed file back with its birth time. Making the link changes the stamp, so that token is never redeemed.

**What remains.** If the file is replaced, and the third voter dies within a second or is restored too, [no proof exists](../exclusions.md#a-lost-token-and-a-lost-third-voter). `status` used to say that its
command then loses nothing, which is false if a copy of the server has run. The command now needs `--accept-data-loss`.

**Cost.** One `open` a second for each replica that excludes a peer.

**Tests.** `changed_token_is_never_redeemed_and_is_cancelled_only_if_it_was_not_redeemed`, `exclusion_gets_a_new_token_after_a_restore_of_the_token_store` and `test_majority_serves_after_a_change_of_the_tokens`.
