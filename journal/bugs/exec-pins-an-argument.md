# `exec -- bash SCRIPT FILE` pinned the argument

**Found by** a model that tested unmodified models, and did not write the code.

**How it showed.** Bash found `driver.sh` in `PATH`, and the script appended to its argument `run.log`. The job failed with `ProgramChanged` for that log.

**Cause.** `exec` took the first argument that names a file for the script.

**Fix.** It takes the first operand, and searches `PATH` for it.

A second tester found that `python3 -uX dev SCRIPT` then pinned nothing, because `dev` was the first operand. So did `-Wignore::UserWarning`, in release 0.10.0 too, whose letter `s` counted as an option.
An option with a value may now end a group of options, and an attached value is not searched.

**Tests.** `test_argument_of_a_script_in_path_is_not_pinned` and `only_the_file_that_an_interpreter_runs_is_its_script`.
