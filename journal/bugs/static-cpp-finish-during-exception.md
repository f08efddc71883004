# With `-static-libstdc++`, `tuplelog_finish` succeeded during a C++ exception

**Found by** a model that tested the clients, and did not write them.

**How it showed.** An external process took a task and threw. The destructor of its handle finished it, so no later execution got the task.

**Cause.** The library found `std::uncaught_exception` with `dlsym`, and a static C++ runtime does not export it.

**Fix.** In C++, the header makes `tuplelog_finish` an inline function that asks the runtime of its caller. It is a macro without arguments, so it also covers the address of the function. The `dlsym` stays for C and
Fortran code that a destructor calls.

**Cost.** A program must be compiled again to gain this.

**Test.** `test_finish_fails_during_an_exception_with_a_static_cpp_library`.
