# A job succeeded although its child job was deleted unfinished

**Found by** another model, as a lead. The model that fixed it reproduced it, and found the second case, as did a model that tested the Slurm script.

**How it showed.** After `space delete --force` of the space of a running child job, `run` of the parent exited with 0. So
did `job attach` once the space of a cancelled or failed child was deleted. And a plain `space delete` of a successful child
ended the wait for the running children of that child.

**Cause.** Only the record of a child job held its outcome and its links, and the deletion removed that.

**Fix.** In control format 7, the deletion stores the first unsuccessful job in each of its ancestors, and gives those ancestors
to its children. `run` and `job attach` then exit with 1, and name it.

**Rejected.** Remembering in `run` the children that it has seen: it misses a deletion between two polls and before an attach, and it
cannot tell a vanished child that had succeeded. Refusing the deletion: a failed child could then not be deleted before its parent.

**A cancelled child.** The same lead said that it may hang `run`. After the parent has finished, `run` exits with 1 when the
[other children](stopped-child-job-strands-others.md) have ended. A parent that
waits for a tuple of that child does wait for ever, as for any tuple that nobody puts. It is live, and may not need the child, so it is not stopped.
`run` was silent about it, and now names a cancelled, suspended or deleted child within 5 s.

**A first version hung.** `run` omitted the descendants of the deleted child, but only the first deletion is recorded. After a second, it waited for that one's orphans.
A model that tested the fix, and did not write it, found that. The deletion itself now detaches them.

**Cost.** Control format 7. `run` lists the jobs every 5 s. A deletion before the upgrade has left no record. A parent that spawns
the work again in a new space still exits with 1.

**Tests.** `deletion_of_an_unfinished_or_failed_child_is_reported`, `deletion_of_a_successful_child_leaves_its_own_child_in_the_outcome`,
`stopped_child_is_reported_while_its_parent_waits`, `children_of_a_second_deleted_child_are_not_awaited`.
