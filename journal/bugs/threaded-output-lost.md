# One idle thread kept a checkpoint from flushing any file

**Found by** a model that tested the [flush of buffered files](flush-raced-with-threads.md), and did not write it.

**How it showed.** A Python program with a thread pool, or a Fortran program that saves within a parallel region, lost the output from before its checkpoint.

**Cause.** A flush had corrupted the files of other threads, so there was none beside a thread.

**Fix.** Each of the three races has a narrower condition.

| Runtime | Race | Condition |
|---|---|---|
| Python | The flush released the GIL while it held a reference, which postponed an implicit close. | `file_objects.rs` holds the GIL from the search to the end. It replaces `write` and `seek` of the raw file meanwhile. |
| Python | Another thread is already within a call on the stream. | The stream has no lock owner, and no call holds a reference to `FileIO.tell`. The flush waits up to 10 ms for the first, and 0.1 s for the second. |
| C | `fwrite_unlocked` ignores the lock of the stream. | No loaded object imports such a function. MPICH, HDF5 and their dependencies on Debian 12 import none. |
| Fortran | A closed unit from `newunit=` became an internal unit. | Only non-negative units are flushed. |

A second tester broke the first version in three ways:

| How it showed | Cause | Fix |
|---|---|---|
| A thread that logs, or reads a pipe, prevented the flush of other files. | The flush waited until no thread was in any call on any file. Such a thread releases the GIL only there. | It reads the lock owner of each stream. A probe checks that layout. |
| Four threads that call `fprintf` made each checkpoint take 1 s. | All streams had to be free in one pass. | Each is flushed once, and skipped if it stays locked for 0.1 s. |
| A Fortran checkpoint in a critical section hung. | Another thread held a unit, and waited for that section. | Such a unit is skipped after 0.1 s. |

That tester also found that `wait` hung after the flush of an asynchronous unit whose read had reached the end of its file, as in release 0.10.0. Such units are no longer flushed.

| Rejected, by reasoning | Reason |
|---|---|
| Skip only a Python stream whose lock is held | `tell` takes no lock. It would combine the position from before the flush with the buffer from after it. |
| Write the pending bytes from a forked child with `pwrite` | `O_APPEND` would duplicate them, and they could overwrite a later write. |
| Park the other threads with a signal | It interrupts their `sleep` and `poll`, and may park one within a write. |
| Keep the checkpoint back until the buffer is written | A log may take hours to fill its buffer. |

## What remains

libgfortran cannot lock a unit across two statements, and its flush of all units skips those from `newunit=`. NetCDF and most builds of HDF5 have no lock at all.
`test_checkpoint_in_a_parallel_region_flushes_a_new_unit` is expected to fail.

**Cost.** A checkpoint call from Python with one open file took 0.06 ms beside a thread, and 0.08 ms without one (medians of 200, debug build, first version). Other threads of Python wait during the flush.

**Tests.** `test_checkpoint_flushes_the_files_of_a_program_with_threads` and `test_flush_corrupts_no_file_of_another_thread`. Their Python programs also passed once with 3.12 and 3.13.
