# `exec -- bash SCRIPT FILE` pinned the argument

**Found by** a model that tested unmodified models, and did not write the code.

**How it showed.** Bash found `driver.sh` in `PATH`, and the script appended to its argument `run.log`. The job failed with `ProgramChanged` for that log.

**Cause.** `exec` took the first argument that names a file for the script.

**Fix.** It takes the first operand, and searches `PATH` for it.

**Tests.** `test_argument_of_a_script_in_path_is_not_pinned` and `only_the_file_that_an_interpreter_runs_is_its_script`.
