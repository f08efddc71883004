# A checkpoint counted although a restore could not reproduce its links

**Found by** a model that tested it with unmodified models, and did not write it.

**How it showed.** A link through `$PWD` dangled after every restore under `--scratch-dir`, so a model ran without its optional forcing. A relative link in the
initial state dangled without any fault. And a model that rewrote its state through a link restarted with the old cycle number and the new state. All exited
with 0.

**Cause.** A checkpoint has only the text of a link, and refused only absolute targets in the tree itself.

**Fix.** See [the decision](../restart-state.md#links). A link into the temporary directory of the incarnation is refused, and so is a relative one that leaves
the initial state. A regular file outside the tree must be unchanged at the next checkpoint and at the restore.

**Cost.** A `realpath` and a `stat` for each link, and a read of up to 1 MiB for each target and incarnation. Not measured.

**Test.** `test_checkpoint_accepts_only_links_that_a_restore_reproduces`, `test_write_below_a_linked_directory_is_refused_by_the_next_checkpoint`,
`test_write_through_a_link_is_refused_by_the_next_checkpoint_and_restore` and
`test_initial_state_that_a_copy_would_lack_is_refused`.

**Later.** This fix caused [a regression](exec-checks-refuse-right-scripts.md), whose fix changed it.
