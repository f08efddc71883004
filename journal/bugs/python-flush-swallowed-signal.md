# The flush before a checkpoint swallowed the exception of a signal handler

**Found by** a model that tested the Python client, and did not write it.

**How it showed.** `checkpoint` waited in its flush of a full pipe, a handler raised `TimeoutError`, and `checkpoint` returned normally.

**Cause.** A broken stream must not fail a checkpoint, so every `Exception` of `flush` was ignored. A blocked `flush` runs signal handlers.

**Fix.** Only what a broken stream raises is ignored: an `OSError` with an errno, `io.UnsupportedOperation`, and exactly `ValueError`,
`AttributeError`, `NotImplementedError` or `TypeError`. A handler that raises one of those is still taken for the stream. Flushing on another thread would separate them, but
no thread can start while the interpreter exits.

**What failed.** The first list lacked the last two. A model that tested the fix found that a stream without a working `flush` then failed `finish`.

**Cost.** A replacement of `sys.stdout` whose `flush` raises anything else now fails the call, before it has an effect.

**Test.** `test_flush_ignores_only_the_errors_of_a_stream` in `bindings/python/tests/test_interrupts.py`.
