# A job became final after an error had ended a further handle in C++, Fortran or Rust

**Found by** a model that tested the native clients, and did not write them.

**How it showed.** A C++ exception closed a further handle, or a Fortran take had the wrong type. The worker's own `finish` succeeded, so the job was
final without the work of that handle, and `run` exited with 1. Rust did the same after an `Err`, and after the panic of a scoped thread that had
borrowed the handle.

**Cause.** [The guard](failed-thread-finishes-job.md) counted a close only during a panic of the closing thread, or when Python had reported an
exception. The Fortran module reported its own fatal errors with a plain close. So its later calls also got `INVALID_ARGUMENT`, for a null handle,
which tells a program that it may continue.

**Fix.**

- `tuplelog_close` asks `std::uncaught_exception`, which it finds with `dlsym`. A handle whose call has panicked counts too.
- Fortran calls the new `tuplelog_fail_process`. Later calls repeat that status and message, until `tuplelog_open`, `tuplelog_finish` or
  `tuplelog_close` frees the handle.
- No client sees a returned error. So any other close or interruption of an unfinished further handle refuses the `finish` too, if it ends the
  first incarnation of the handle. The successor of a worker that closes it deliberately may then finish.

**Rejected, by reasoning.** Counting every close puts a correct program into a crash loop if it closes a handle, finishes its own process and then
completes the handle, which the manual of 0.3.0 allows. A panic hook would replace that of the program, and sees no `Err`.

**Failed attempt.** The first version counted such a close in any incarnation, unless the handle ended where its log did at the open. A model that tested
it, and did not write it, closed a listener that polls. Each successor polled beyond the log, so the job failed.

**Still open.** An error that the client cannot see, on a handle that has [restarted its worker before](resume-disables-guard-of-closed-handle.md), looks like that deliberate close. The
worker finishes, and `run` names the handle and exits with 1. That includes C++ with a static standard library.
`worker_that_drops_a_handle_a_second_time_is_restarted` is expected to fail.

**Considered for that, and not built.** The `finish` of the own process could return without a commit while a handle is closed, and the exit of the worker could then
decide on a restart. That serves both programs. But the code after that `finish` would run again, and the manual promises that it runs at most once. It would
replace an error that `run` reports by effects that are repeated silently.

**A leak.** Fortran's `tuplelog_open` of an open variable left the old handle allocated: three opens left three threads, with
right results. Closing it there would free a handle that `handles(i) = process` has copied, so that open is now refused, as `allocate` refuses an
allocated variable. `calls.f90` tests it.

**Cost.** A worker that finishes its own process while a further handle is deliberately closed is restarted once, which counts as a failure. If that
handle has a random name, it is restarted each time.

**Tests.** `worker_is_restarted_after_each_error_of_a_further_handle`, `calls_after_a_mistyped_take_repeat_its_error`,
`worker_that_drops_a_new_handle_is_restarted` and `worker_may_complete_a_dropped_handle_after_its_own_finish`.
