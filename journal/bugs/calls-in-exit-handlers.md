# A call in an exit handler panicked

Found by a model that tested the C and Fortran clients, and did not write them.

**How it showed.** The destructor of a static C++ object called `tuplelog_finish`, which panicked with "The Tokio context
thread-local variable has been destroyed". Every restart did the same, so a job failed after all its work was done.

**Cause.** `exit` runs the destructors of thread-local variables before `atexit` handlers and static destructors. A call
needs those of tokio and of the transport. The message of `tuplelog_last_error` was lost there too.

**Fix.** The C library has a thread-local variable whose destruction it can observe. After that, it runs each call on a new
thread, and waits. The last error has no destructor of its own, so it stays readable. Avoiding each thread-local variable
was no option, since some belong to tokio.

**What failed.** At first that variable was created by the first call of a thread, and those of tokio only by the first call
that used the network. A C++ `thread_local` object that was constructed in between was destroyed after those of tokio, but
before the observed one, so a call in its destructor still panicked. A model that tested the fix wrote that program. The
first call now creates all of them together.

**Cost.** One thread for each call in an exit handler.

**Tests.** `calls_and_forks_work_in_an_exit_handler` and `calls_work_in_the_destructor_of_a_thread_local_object` in
`bindings/c/tests/installed/host_program.rs`.
