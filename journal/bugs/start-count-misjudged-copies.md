# The start count of a sole replica admitted old copies, and refused current ones

**Found by** a model that tested [the start count](undetectable-restores.md), and did not write it. Its scripts were lost, so each case was
reconstructed from a short description and the code. All have `replica_count` 1. The count was never released.

| How it showed | Cause |
|---|---|
| An old copy served a taken tuple. | A start that could not be counted served anyway, as when the rendezvous directory did not exist yet. |
| The directory that a restore had replaced served a taken tuple. | Its count was no lower than that of the other history. |
| After a return to 0.3.0, a second upgrade refused the current directory. | The count was in a second file, which 0.3.0 ignores. |
| A failed start of a copy outdated the original. | The start was counted before the server listened. |
| A damaged count stopped the server. | It was a read error. |

**Fix.** The rendezvous directory has one record for each store, `STORE.stopped`, with a random token. A start replaces it as a clean stop does, and a
store serves only if it has that token. The start is recorded after the server has bound its ports and published its address, and before it accepts a
connection. If that fails, the server exits. The store keeps the token as the name of an empty file, which needs no data block, and keeps the
previous one until the record is replaced. A record that is no token counts as missing.

**Failed attempt.** The first version compared the token only before the logs opened. A model that tested it paused the source of a move there, while the
destination served and stopped. The source then served the old state, and outdated the destination. The replacement is now a compare-and-swap: a server writes
its temporary file, removes those of others, compares again, and renames (`sole_replica_is_refused_if_a_copy_starts_while_it_opens_its_logs`).

**Rejected.** A token in a second file would still outlive a return to 0.3.0.

**Cost.** Four syncs at a start, as before. A sole replica that cannot create an empty file in its store does not start; its fence needs one too.
On a full file system that also held the rendezvous directory, 10 starts with 0 to 8 free blocks had the same results before and after the fix.

**What remains.** A missing or damaged record reveals no old copy. A record that damage turns into another valid token refuses the current
directory, and the error names the file to delete. A copy that starts outdates its original even if no client reaches it.

**Tests.** The tests `sole_replica_*` in `crates/tuplelog-cli/tests/commands/old_copies.rs`, which all fail without the fix.
That of the upgrade imitates 0.3.0, and does not run it.
