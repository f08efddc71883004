# A wrapper that drops `TUPLELOG_ASSIGNMENT` hangs its job

Ended in 0.7.0: see [The worker as the only unit on the control shard](../worker-rows.md). The rest describes the releases before that.

**Found by** a model that tested the operator's tools, and did not write them.

**How it shows.** A wrapper such as `docker run -e` passes on only the five variables that the manual named. The agent kills the worker at its `open`,
and the job stays `running` without an event.

**Cause.** An `open` without an assignment is that of a worker started by hand, which takes the process from the agent. The agent then kills its
worker, which here is the opener. Nothing supervises a worker that was started by hand.

**Fix.** The client can tell the two apart: a worker descends from the shim of its process. Each shim has the cluster, the space and the name in its environment. An
`open` without an assignment searches its ancestors for that entry, and fails with a configuration error before it sends anything. The reported job now fails,
and the error names the variable. Taking the lost variables from the shim was not built: the wrapper may also hide the paths that they name.

**Cost.** An `open` outside a worker reads two files of `/proc` for each ancestor; not measured.

**Still open** if the program cannot read the environment of its shim: in another PID namespace, as another user but root, or below a daemon, as with Docker.
`run` and `job attach` then name the process, the variable and the remedy, after 10 s and 10 ms for each process. The job still waits.

**Rejected.** The cluster cannot tell the two apart. Refusing such an `open` until the assigned worker has opened would refuse a start by hand at random
during a crash loop, which is when it is used. A restart after a silence would fence a worker that is stopped in a debugger. Neither was built.
Nor was a mark in one of the five values, such as `/./` in the path of the cluster file: a wrapper may map that path, and a program that a
worker starts under another name inherits it.
The manual now says that a wrapper must pass on every `TUPLELOG_*` variable.

**Tests.** `test_worker_without_its_assignment_is_refused_before_the_open`, `run_names_a_process_that_was_opened_without_its_assignment`. The PID namespace is in clean_environment_wrapper_hangs_job, expected to fail.
