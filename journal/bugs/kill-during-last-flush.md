# A program below `| tee` that was killed in the flush of `exit` finished without the end of its output

**Found by** a model that tested the assumptions of the manual, and did not write the code.

**How it showed.** A C model wrote 65,536 of 67,536 bytes, and was not restarted.

**Cause.** The exit handler reported the exit before glibc flushed its streams. With `libtuplelog.a` it also preceded the destructor that flushes the units of Fortran.

**Fix.** A destructor of the library registers the handler, so it runs after all destructors. It calls `fcloseall`, which in glibc is the flush of `exit`, and then reports.

**Rejected.** `fflush(NULL)` locks each stream, and would wait for a thread that is blocked in a read of `stdin`.

**Test.** `test_kill_in_the_last_flush_below_a_pipeline_restarts_the_worker`.
