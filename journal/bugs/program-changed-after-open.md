# A job mixed two versions of a file that it read after the open

**Found by** a model that tested the caveats of the manual, and did not write the code.

**How it showed.** The results were from the versions 1, 1, 1, 2, 2, 2, and the job exited with 0: after a rebuild of a `--program-file` that a script starts in each cycle, and after an edit of a lazily
imported module and one crash.

**Cause.** The program was compared with the pinned one only at the open.

**Fix.** `ProgramMonitor` [compares it later too](../pinned-program.md#after-the-open), with the same request, so the servers are unchanged.

A library of the program whose name began with `libtuplelog` was taken for the client, and never pinned. Now only the exact names are.

**Cost.** The first call after an import waits for the control shard.

**Test.** The last six tests of `bindings/python/tests/test_program.py`.

**What remains.** A file that is no `--program-file`. A [prototype that scanned the descendants](../outside-the-model.md#other-failures-without-a-trace) failed: it missed short models and scripts, and would refuse a model that is compiled in each cycle.
Pinning a wrapper that is the command itself is left to try; it would refuse one that is generated at each submission or allocation.
