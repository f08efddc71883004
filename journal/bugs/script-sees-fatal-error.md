# Under `exec`, a command exited with 1 after its take had succeeded

**Found by** a model that tested reported problems, and did not write the code.

**How it showed.** `tuplelog tuple take --file` met a full disk after its take was logged. The script saw exit code 1, which means "no effect", and listed its member
as lacking an increment. The successor got the tuple, and the job succeeded. With 1,000 idle processes on the machine, 30 of 30 scripts did so.

**Cause.** The command exited with 1 when its socket ended, or when it could not print a result. `exec` closed that socket before it had read `/proc` to kill the script.

**Fix.** Once it has connected, a command exits only after a confirmed reply. After any other error it waits for `exec`, which keeps the connection open until its own exit.
If `exec` itself has been killed, the command stops and then kills every process that has the name of that socket in its environment. The name ends with the boot id and the
network namespace, so a command on another machine still gets a plain error.

**Rejected.** Waiting for ever, for the shim's kill: under `tuplelog exec ... | tee log`, the script keeps the pipe open, so the worker would never end.

**Cost.** Two reads of `/proc` at the start of `exec`.

**Test.** `command_whose_incarnation_has_ended_never_returns_to_its_script`.
