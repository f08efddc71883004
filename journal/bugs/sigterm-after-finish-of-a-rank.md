# MPI ranks that handled SIGTERM after `finish` left partial results in a finished job

**Found by** a model that tested supervision and recovery, and did not write them.

**How it showed.** `mpiexec` forwarded one SIGTERM to two ranks that were writing their results. Each wrote 22 of 100 rows, and the job finished without a restart.

**Cause.** The shim took any SIGTERM after a `finish` for the end of a `multiprocessing.Pool`, if the worker had several streams and the program was not its command.

**Fix.** The client decides that, and only for a child of `multiprocessing` whose parent is the sender. Such a child gets wrappers of a second kind, with `SA_SIGINFO`. The shim keeps the old rule for clients of release 0.9.0.

**Tests.** `test_signal_after_the_finish_of_each_rank_restarts_the_worker` and `test_signal_from_outside_the_pool_restarts_a_child_after_its_finish`.
