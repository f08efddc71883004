# The child of a fork aborts when it starts a thread

**Fixed.** Found by one failure of `test_child_of_a_fork_inherits_no_lock_from_the_calls_of_other_threads`, which then passed 16 times.

**How it shows.** A child that opens a process prints `double free or corruption (out)`, and gets SIGABRT.

**Cause.** The sync of output files starts a thread for each checkpoint. When glibc reuses a cached stack, it frees the thread-local blocks of libraries that were loaded with `dlopen`, and then
clears their pointers. The child of a fork between the two takes that stack for a free one, and frees the blocks again. That mechanism is recalled from glibc's source, and was not traced in the failed process.

A C program with a loaded library, eight threads that start short threads, and children that start 16 threads each reproduces the abort without tuplelog, on glibc 2.36:

| | Children that aborted |
|---|---|
| `fork` at any time | 45 of 18,000 |
| A lock keeps `fork` apart from `pthread_create` | 0 of 18,000 |

**Fix.** `spawn_isolated_thread` defers forks, as the start of the background thread already did. The blocking pool of tokio starts its threads without that lock, so the client no longer uses it. The threads that a program starts itself still have the race.
