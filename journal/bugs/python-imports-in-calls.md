# Imports during a call hung the child of a fork, and failed at exit

**Found by** a model that tested the Python client, and did not write it.

**How it showed.** A child that was forked during the first `checkpoint` of another thread waited forever in its own: 3 of 5 runs. A `checkpoint`
in a `__del__` at exit raised `ImportError`.

**Cause.** Calls imported their helpers, `logging` and NumPy on first use. A child inherits the module lock of a thread that it lacks, and an exiting
interpreter has emptied `sys.modules`.

**Fix.** The extension module imports and keeps all that calls use, except NumPy. That is imported under a lock for which `os.fork` waits, and an exit
handler keeps a reference to it. Importing NumPy always would slow the restart of every worker without arrays.

**Cost.** `import tuplelog` now imports `logging`, `pickle` and `mmap`. A fork waits while a call imports NumPy.

**Tests.** `test_checkpoint_imports_no_module`, `test_fork_waits_until_a_call_has_imported_numpy` and
`test_destructor_stores_a_checkpoint_while_the_interpreter_exits` in `bindings/python/tests/test_interpreter.py`.
