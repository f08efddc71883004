# `exec -- bash cycle.sh` pinned `bash`, and not the script

**Found by** a model that read the code of `exec`, and did not write it.

**How it showed.** The script was edited during a job. A restart ran the new version from the checkpoint of the old one, and the job finished.

**Cause.** `exec` pinned the first word of its command.

**Fix.** The script of a shell, Python or Perl is pinned like a `--program-file`. As the main file, it would differ from the pin of a job that release 0.9.0 has started.

**What remains.** Behind another launcher, such as `env` or `mpiexec`, a file needs `--program-file`: an argument may as well be data that changes.

**Tests.** `test_restart_refuses_an_edited_script` and `only_the_file_that_an_interpreter_runs_is_its_script`.

**Later.** This fix caused [a regression](exec-checks-refuse-right-scripts.md), whose fix changed it.
