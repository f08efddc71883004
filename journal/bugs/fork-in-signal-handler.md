# A child that a signal handler forked during a call could not open a process

**Found by** a model that tested the Python client, and did not write it.

**How it showed.** The `open` of the child raised "a signal or logging handler cannot make a call while another is waiting".

**Cause.** The child inherited the thread-local flag of the handler. Behind that was a second obstacle: handlers ran inside tokio's `block_on`, where
no other runtime can start. By the code, a child that returned from the handler also continued its parent's call on the parent's sockets.

**Fix.** The interrupt hook runs between two `block_on`, and the flag holds the process id. After the hook, a child gets `Forked`.

**Cost.** A waiting call enters the runtime again every 100 ms.

**Test.** `test_child_that_a_signal_handler_forks_during_a_call_opens_its_own_process` in `bindings/python/tests/test_interpreter.py`.
