# A restore accepted a link that led to another file, or to none

**Found by** a model that tested [links in restart directories](../restart-state.md#links), and did not write them.

**How it showed.** Both scripts passed every checkpoint, and gave a wrong result after one crash.

| Script | Effect |
|---|---|
| `RESTART/ocean` links to `archive/latest`, which it points to each new restart file. | The successor repeated a day. |
| It points `RESTART/ocean` to each new file, and deletes the previous one. | The successor made a cold start. |

**Cause.** Contents were compared only under one canonical path, and a missing target has none.

**Fix, of the first.** A checkpoint is refused if an unchanged link leads to other contents that were written since the last one. A script that selects its next forcing file that way still passes.

## A dangling link

A script may recreate the target later, as on a new local disk, or may no longer need it. The same holds for an [initial link](exec-checks-refuse-right-scripts.md) whose target only the cold start creates.
Only a read of the link shows the mistake.

| Attempt | Result |
|---|---|
| Watch the access time of the link, which Linux updates when it follows one. Tried on ext4 with `relatime`, through an `O_PATH` descriptor. | It saw `cat`, but also `ln -sf`, `[ -e ]` and `ls -l`, with which right scripts renew or test a link. |
| Require the link to resolve or be replaced before the first put | The wrong script replaces it too. |
| Recreate the target of an initial link | The `ln -s` of a script that does so at each start would fail. |

So no refusal can fix it. Left to try, for a target that the process has written itself: a hidden hard link that keeps it until a later checkpoint is durable, from which a restore brings it back.
That would keep disk space that the script has freed, and help on no other local disk.

A crash before the second checkpoint of the first script is not noticed either. A script that downloads its next input, saves a checkpoint and then repoints the link leaves the same files.
Only the time of the checkpoint tells them apart, and storing that needs [another form of a tree](write-below-linked-directory.md), which is left to try.

**Tests.** `test_checkpoint_refuses_a_second_link_to_a_new_file`. `test_restore_notices_a_deleted_target` is expected to fail.
