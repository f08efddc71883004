# A woken predecessor ran launch commands in the original directory

**Found by** a model that tested it with unmodified models, and did not write it.

**How it showed.** Its scratch directory had been deleted, so `cat > input.nml` overwrote the template of all workers.

**Cause.** The launch command dropped the error of `getcwd`, and the server falls back to the directory of the worker.

**Fix.** That error fails the command. Under `exec`, the command starts with `cd DIRECTORY || exit 255`, so nothing falls back.

**Cost.** A script that launches from a directory which the other machine lacks must create that first.

**Test.** `test_launched_command_in_exec_never_runs_in_the_original_directory`.

**Later.** This fix caused [a regression](exec-checks-refuse-right-scripts.md), whose fix changed it.
