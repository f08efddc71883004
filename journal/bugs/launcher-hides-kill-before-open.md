# A member whose `mpiexec` got SIGTERM before its open counted as finished

**Found by** a model that tested the native clients, and did not write them.

**How it showed.** `tuplelog run -- mpiexec -n 2 ./member` got SIGTERM during the initialization of the model. The member never ran again, and the job succeeded.

**Cause.** MPICH's `mpiexec` forwards the signal, and mostly exits with 0. Code 0 finishes a process that was never opened, and the shim does not see the
statuses of the ranks. [A pipeline](detached-program-reported-as-finished.md) hides them too.

**Fix.** When a worker loads the C library, that creates a file in the directory of the agent, and `exit` removes it. If one remains, code 0 without an open
of the own process is a failure. That covers C, C++ and Fortran, under any launcher.

| Rejected, by reasoning | Why |
|---|---|
| Require an open if another worker of the command has opened | A job may have one member, or ranks that do not use the space. |
| Also count a status other than 0 | A script may test the status of its programs, and would then run five times. |
| The same file at `import tuplelog` | `multiprocessing` ends its children with SIGTERM or `_exit` in correct programs. |

**Cost.** Three more file operations in each such program. The kill counts as a whole failure. A worker that never opens its own process now fails if one of its
programs has loaded the library and ends by a signal, `_exit` or `exec`.

**Still open** for Python and Rust, and before any rank has loaded the library. `worker_killed_inside_a_pipeline_before_its_open_is_not_finished` is expected to fail.

**Test.** `program_that_is_killed_before_its_open_is_restarted_although_its_launcher_exits_with_0`, with the shared and the static library.
