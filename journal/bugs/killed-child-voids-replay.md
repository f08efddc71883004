# A kill below a launcher voids the checkpoints of a replay

**Open.** Found by a model that tested the C and Fortran clients, and did not write them.

**How it showed.** An MPI rank got SIGKILL near the end of a replay. The successor repeated the whole replay. After a SIGKILL of `mpiexec` itself, it did not.

**Cause.** `mpiexec` reports the kill as exit code 9. Only the 137 of a shell counts as a kill. A replay that fails may have diverged, so its checkpoints are void (R8).

**Not attempted.** Counting 9 as a kill would keep the state of a diverged replay that exits with it, as after `MPI_Abort(comm, 9)`.
That trades a delay for wrong state. The [recovery estimate](second-start-misses-deadline.md) counts a repeated replay, so the verdict of `status` holds.

**Test.** `tools/known_issues/killed_child_voids_replay.py`, expected to fail.
