# Python discarded the result of a completed call

**Found by** two models that tested the Python and Fortran clients, and did not write them.

**How it showed.** A Ctrl-C arrived while `take` waited, and the match came before the next check for signals, 100 ms later. `take` raised
`KeyboardInterrupt`, the handle still worked, and the program's last checkpoint freed a tuple that it had never seen: 19 of 20 trials. An
array that NumPy could not build raised `ValueError`, which means "no effect", with the same loss.

**Cause.** Only a call that was still pending could fail its handle. After it completed, the conversion of the result and the
interpreter's own check for signals, which precedes the assignment, could both raise.

**Fix.** `ActiveCall` holds the handle until the result is a Python object, and then raises what is pending itself: signals, and the
exceptions of `PyThreadState_SetAsyncExc`, which timeout libraries use. Any exception or panic in between fails the handle, so the next
incarnation replays the call. That includes puts, which a program would otherwise repeat. A `ValueError` of the conversion becomes
`tuplelog.Error`. Arguments and network buffers are dropped before the check, so that only the return follows it.

A signal that arrives during that return is raised before the assignment. To the client it equals one that arrives an instruction later, before the
program has added the tuple to its state. So a checkpoint or `suspend` is refused while the thread handles a `KeyboardInterrupt`, or an exception that
followed from one. A handle that was opened within that `except` or `finally` block has replayed its calls, and is exempt. A program that saved a
complete state there now gets `RuntimeError`, and recovers from its previous checkpoint.

Once the block has ended, the interpreter keeps no trace of the exception. So a native handler counts SIGINT, and then calls that of the interpreter. A handle whose last
call was made by the main thread refuses all checkpoints once the count has changed. `signal.signal` removes the counter, and a call installs it only under
`default_int_handler`, so a handler that sets a flag is unaffected. A wrapper in Python was rejected, because `asyncio` handles Ctrl-C only under the default handler.
It costs one `sigaction` query for each call of the main thread (not measured), and an interactive user must open the process again to checkpoint after a Ctrl-C.
The expected-failure test called `default_int_handler` as a function, which is an ordinary `raise`. It now sends the signal.

**What remained until [release 0.10.0](checkpoint-after-signal.md).** The exception of the program's own handler looks like any that the program raises. Seeing it would mean replacing that handler, so the manual says that
a handler should set a flag. `test_checkpoint_after_a_suppressed_exception_of_a_handler_is_refused` is expected to fail.

A model that tested the counter, and did not write it, found a second gap. `signal.signal` removes the counter even if it restores the default handler, as
`asyncio.run` does, so a Ctrl-C before the next call is missed. So is `_thread.interrupt_main`. A refusal whenever the counter is gone would hit every program that
uses `asyncio.run`. A patch of `_signal.signal` would still miss a Ctrl-C within `asyncio.run`. Neither was built, and
`test_checkpoint_after_a_keyboard_interrupt_under_a_restored_handler_is_refused` is expected to fail.

**Rejected.** Returning the result and keeping the signal for later is impossible: CPython checks right after the call instruction.

**What failed.** The first fix ran pending handlers while `sequence` and `is_replaying` still needed the handle. A model that tested it
found that a handler which reported progress raised `RuntimeError`, and so failed the handle, for 40 of 40 signals. During a call, both
properties now return a copy from its start or its completion. Releasing the handle first would let a handler checkpoint without the result.

**Cost.** One call of an empty Python function for each call; not measured. A handler that makes a call on the same handle at the end of
a short call gets `RuntimeError`, as it already did during a long one.

**Tests.** `bindings/python/tests/test_interrupts.py`. Without the fix, one of the 14 cases of a pending exception passed, presumably because the periodic
check fell into its call.

The first version of that refusal also hid the error of a handle whose *call* had been interrupted, so `except tuplelog.Error` missed it. The script of the original bug
showed that. The handle's error now comes first (`test_checkpoint_during_the_interrupt_of_a_call_raises_the_error_of_the_handle`).
