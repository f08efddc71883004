# Thread-local data of the program took the stack of the client

Found by a model that tested the C and Fortran clients, and did not write them.

**How it showed.** Workers with an OpenMP `threadprivate` array of 8 MB died of SIGSEGV in the thread `tuplelog`, in a TLS
handshake. The threshold was about 2 MiB.

**Cause.** glibc takes static thread-local data out of the stack of each thread. Rust asks for 2 MiB, and raises that
only to the data plus about 16 KiB.

**Fix.** Every thread of the client, those of tokio included, asks for 2 MiB plus the `PT_TLS` segments of all loaded
modules. `__pthread_get_minstack` gives the size too, but is private to glibc.

**Cost.** None that was measured.

**Test.** `background_thread_has_a_stack_beside_large_thread_local_data` in `bindings/c/tests/installed/host_program.rs`.
