# Under `exec`, `tuple put --file /dev/stdin` put the input of the job

**Found by** a model that tested it with unmodified models, and did not write it.

**How it showed.** The tuple had the contents of `run --input`, and the job exited with 0.

**Cause.** The command only made its path absolute, and `exec` opened that in its own process. The same held for `/dev/fd`, `/proc/self`, and a command in a
container with other mounts.

**Fix.** The command resolves each path, and refuses a source without a name. `exec` compares the file or its directory with that below `/proc/PID/root` of the
caller, and refuses a difference. It cannot do so for a caller that it may not inspect.

**Rejected or wrong.** Passing descriptors needs a new message, and after an upgrade a new command talks to an old `exec`. The staging, the claims and the
checks of a replay also need names.

**Cost.** A few `stat` calls for each command with a path.

**Test.** `test_command_in_exec_names_its_own_files`.
