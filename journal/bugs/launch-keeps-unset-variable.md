# The ranks of a gang kept a variable that the script had unset

**Found by** a model that tested the system against reports of other projects, and did not write it.

**How it showed.** After `unset COLD_START`, every cycle was still a cold start. `ulimit -s` and `umask` were lost too.

**Cause.** The variables of the caller were only added to those of the launch server.

**Fix.** The shim records the names with which the worker starts. The launch command prefixes `unset` for each that its caller lacks, and its umask and soft
limits. As part of the command, they reach a server of 0.9.0 too.

**Rejected or wrong.** Clearing the environment of the server would drop a variable that only the agent of that machine has, such as the name of its network
device.

**Cost.** A few shell builtins for each launch.

**Test.** `test_launched_command_has_the_variables_and_limits_of_its_caller`.
