# Threads of the client received the signals of the program

Found by a model that tested the C and Fortran clients, and did not write them.

**How it showed.** A single-threaded C worker blocked SIGUSR1 after `tuplelog_open`, to poll for it, and was killed by it.

**Cause.** The background thread had the signal mask of its creator, so the kernel delivered the signal there.

**Fix.** The client blocks all asynchronous signals while it starts a thread, which inherits that mask. The threads of
tokio's blocking pool, which the client does not start itself, block them as their first action. A signal that the
program blocks and receives while such a thread is starting can still reach it.

**Cost.** Two system calls for each thread.

**Test.** `signal_that_the_program_blocks_stays_pending` in `bindings/c/tests/installed/host_program.rs`.
