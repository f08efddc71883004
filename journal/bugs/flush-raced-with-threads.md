# The flush of a checkpoint corrupted the files of other threads

**Found by** a model that tested the [flush of buffered files](buffered-output-lost.md), and did not write it. No release had the bug.

| How it showed, without any fault | Cause |
|---|---|
| 2 to 5 of 6 files of a C program had extra bytes. | The lock that `fflush` takes does not exclude `fwrite_unlocked`. |
| 8 to 13 of 80 Python streams read a truncated file after `json.dump(x, open(path, "w"))`. | The flush held a reference while it released the GIL, which postponed the implicit close. |
| A Fortran program with OpenMP got SIGSEGV. | Another thread closed the unit between `inquire` and `flush`, and its number probably became that of an internal unit. |
| From reading the code: a checkpoint from the list of an unformatted `write` never returns. | `inquire` waits for the lock of that unit. |
| From reading the code: a forked C child writes the buffers of its parent a second time. | Only the Python client excluded inherited files. Now each does. |

**Fix.** A flush never changes what a correct program computes or writes, so it happens only while no other thread can run the program. Python's file objects need
Python to have one thread. For C and Fortran, `program_threads.rs` reads the start routine of each other thread. It must be in the client, in a listed library of MPI or BLAS,
or in an OpenMP runtime while the caller is outside a parallel region. Any other thread, and any error of that check, prevents the flush, and the program must flush as it did with 0.9.0.

glibc has no interface for the start routine. The robust list of a thread gives an address in its descriptor, and a probe thread finds the offset by searching its own.

The first count of Python's threads deadlocked Python 3.11: `sys._current_frames` can start a garbage collection while it holds the lock of the thread list. `_frames.py`
disables the collector for that call (`test_checkpoint_returns_beside_threads_and_cyclic_garbage`). `threading.active_count` would miss foreign threads.

The Fortran `inquire` runs on another thread. If that waits for a mutex whose owner is the caller, no unit is flushed, as in the list of a formatted statement.

| Rejected | Reason |
|---|---|
| Flush only in a process with one thread | MPI, OpenMP and BLAS start idle threads in most models. |
| Flush if the other threads are asleep | They can wake during the flush. |
| Search the imported symbols for `fwrite_unlocked` or `pthread_create` | Many libraries import them, and a callback from a thread pool shows in neither. |
| Flush only for the last stream of a worker | A thread needs no stream to write a file. |
| Hold one Python reference at a time | It only narrows the race. |
| Flush Fortran units by number | A number from `newunit=` can become an internal unit of another thread. |

**Test.** `test_checkpoint_touches_no_buffer_that_may_be_in_use` in `tools/testbed/regressions/test_durable_output.py`. The programs of `test_checkpoint_flushes_open_files_or_fails_its_handle` have idle threads.
Most files of programs with threads [are flushed again](threaded-output-lost.md) since release 0.11.0.
