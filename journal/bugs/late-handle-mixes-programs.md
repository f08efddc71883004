# A changed program that diverges late mixes two versions

**Found by** the models that wrote the fixes of [the hold](new-handle-escapes-hold.md) and of [its deadline](hold-breaks-recovery-deadline.md),
as the limits of those.

**How it showed.** An updated program made a new call with its own handle, and opened an old further handle 40 s later. The hold had
given up on that handle after 30 s, so the new call was logged before the program diverged.

**Cause.** A hold must end although some logs are unchecked. The cluster cannot see which program a worker runs, nor what it will do next.

**Open, because each form has an unchanged twin that looks the same until the hold ends.**

| The changed program | Its twin | Holding both would |
|---|---|---|
| opens a handle late | opens it only after its new call has returned, or never | block the twin for ever |
| diverges over 55 s after the crash of all workers | has a long replay | keep the other processes from their 60 s |
| replaces the file of a running job, and one worker restarts | is a plain crash | stop survivors, whose calls no replay can check |

**Considered, and not built.** After `job update` with a new command the cluster does know of a change, and could fail the job instead of
giving up on a handle. That misses an edited file, and refuses every correct update of a program with one thread that opens its handles in
turn. Such a user could only pass `--accept-divergence`, which also turns off the comparison of contents. A digest of the executable
misses scripts, libraries and input files.

**Test.** [`late_handle_mixes_programs.py`](../../tools/known_issues/late_handle_mixes_programs.py), expected to fail.
