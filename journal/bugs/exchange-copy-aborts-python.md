# `start_exchange` aborted a Python worker without memory for its copy

**Found by** a model that tested the clients, and did not write them.

**How it showed.** An exchange of 2 GiB ended the interpreter with SIGABRT.

**Cause.** The arrays of an exchange or of a generator are copied, and Rust aborts when an allocation fails.

**Fix.** The copy raises `MemoryError` before the call has an effect. Completing the exchange at once instead could deadlock ranks that also use MPI.

**Test.** `test_exchange_without_memory_for_its_copy_is_refused`.
