# `process replay` ran without the variables of the job

**Found by** another model, as a lead. The model that fixed it reproduced it.

**How it showed.** An unchanged program that read a variable of `--env` failed its replay. With another value in the operator's shell,
the verdict was about a program that no agent would run.

**Cause.** The command set only the variables that identify the process.

**Fix.** The control shard names the group of the worker, also for a spawned child or a further handle, and the command sets its variables.
They override those of the caller, as they do those of an agent, with a notice for each that differs. The search paths stay the caller's, as in
`job update -- COMMAND`, because they select the program under test.

**Rejected.** Letting the caller's values win: a shell that exports `OMP_NUM_THREADS` would still change the verdict. Using the job's working
directory: the command names its program relative to the caller's, and a replay would overwrite the files of the live worker.

**Cost.** `NAME=VALUE tuplelog process replay ...` no longer overrides a variable of the job; `-- env NAME=VALUE PROGRAM` does. Two tests changed in that way.

**Test.** `replay_of_a_worker_or_its_child_has_the_variables_of_the_job`.
