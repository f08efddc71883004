# A kill below a launcher voided the checkpoints of a replay

**Found by** a model that tested the C and Fortran clients, and did not write them.

**How it showed.** An MPI rank got SIGKILL near the end of a replay. The successor repeated the whole replay. After a SIGKILL of `mpiexec` itself, it did not.

**Cause.** `mpiexec` reports the kill as exit code 9. Only the 137 of a shell counted as a kill. A replay that fails may have diverged, so its checkpoints are void (R8).

**Fix.** Every program reports its `exit` to the shim. So exit code 9 is a kill if a program with an open stream has ended without that report, and none has exited with 9.

**Rejected.** Counting every 9 as a kill would hide the failure of a program that exits with it. The status from a pidfd needs Linux 6.15, and the launcher kills the other ranks after any failure anyway.

**What remains.** After `MPI_Abort(comm, 9)` the launcher may kill the rank before its `exit`. That looks like a kill, as `exit(137)` does.

**Tests.** `kill_below_a_launcher_counts_as_a_kill`, and the probe `test_replay_is_kept_when_a_launcher_hides_the_kill`.
