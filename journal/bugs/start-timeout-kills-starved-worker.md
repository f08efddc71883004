# The start timeout killed workers on a saturated machine

**Found by** a model that ran the benchmark of a lost rack on 0.4.0, and did not write it.

**How it showed.** One of three runs of `tuplelog bench rack-failure --processes 6400 --servers 20 --rate 95000 --warmup-seconds 24 --seconds 110 --fault-second 15`
restarted 14 survivors, on a virtual machine with a busy host. That run recorded no causes. A build that logs each cause restarted two in the same way, both with "the output
file, working directory or program did not open within 30s", although their processes were open.

**Cause.** The lost rack had no part in it. While 6,400 workers start on 18 cores, a shim can need 30 s to start its worker. Its watchdog took that for a hung file system.
It then scanned `/proc` for descendants, presumably for seconds, and killed the worker without checking whether the start had completed meanwhile.

**Fix.** After the timeout, the start fails only if the shim and its child are both blocked, the child has not completed its `exec`, and the start is still incomplete after the
scan. Otherwise it is checked again every 5 s. One run with the fix, on a much busier host and with real-time load during the start, restarted no survivor and recovered in 57.7 s.
The bug did not show in every run before, so that is weak evidence.

**A first attempt** took every child that had called `exec` for running. A model that tested it, and did not write it, made a file system hang after the first page of the
program. The kernel clears that flag before it maps the program, so the start never timed out. A second attempt looked for state `D`, but FUSE waits in state `S`. The check now
reads `startcode`, which is 0 until the program is mapped.

**Cost.** A file system that spins in the kernel, instead of blocking, no longer fails the start.

**Wrong guesses.** That leases expired after the fault, or that starved workers were evacuated. Nine runs logged moves before one showed the exit. They found two other
bugs: [starved servers](starved-servers-end-leases.md) and [starved agents](starved-agent-loses-unopened-workers.md).

**Test.** `start_is_not_blocked_while_the_shim_is_runnable_or_its_program_runs`. The hang inside `exec` was checked only with a script outside the suite, on a FUSE file system.
