# `tuplelog_open` crashed on a `private` variable of OpenMP

**Found by** a model that tested the native clients, and did not write them.

**How it showed.** SIGSEGV in `tuplelog_close`, below the first `tuplelog_open`, at most optimization levels of gfortran 12.

**Cause.** gfortran skips the default initialization of a private copy. `tuplelog_open` reads its argument, to refuse a variable that is already open.

**Fix.** The variable has a checksum of its handle, and `tuplelog_open` and `tuplelog_close` ignore a handle that does not match it.
An allocatable component was rejected by reasoning: OpenMP allocates it in the copy, with undefined contents, if the original is open.

**Limit.** Any other call before the open still reads an undefined handle, instead of reporting the mistake.

**Test.** `test_openmp_thread_opens_a_private_process`.
