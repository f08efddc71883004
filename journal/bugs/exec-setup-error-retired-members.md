# An outage of the scratch file system retired healthy members

**Found by** a model that tested ensembles of unchanged models, and did not write the code.

**How it showed.** The file system of `--scratch-dir` was away for 25 s. Two of four members were retired, and the job failed with 20 of 160 forecasts.

**Cause.** `exec` opened first, and ended with exit code 1 for every error of its own set-up. That counted as a crash of the model. Any failure before an open did so too, once an earlier incarnation had opened.

**Fix.** `exec` finds its program and tests the scratch directory before its open. The control leader takes an error there for a fault of the machine if that group has run, so the worker waits.
An error between the open and the start of the script is a library error, which fails the job. No failure before the open of its own assignment retires a member.

**Rejected.** A machine fault after the open: the open marks the group as started, so a misspelled path would be retried forever. `LaunchFailed`: that is excused by any group with the same program, which is `tuplelog` for all of them.

**Cost.** One temporary directory at each start.

**Tests.** `test_members_outlast_an_outage_of_their_scratch_directory`, `test_misspelled_path_of_exec_fails_the_job_and_retires_nobody`, `restart_that_fails_before_its_open_retires_nobody`.
