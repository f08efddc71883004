# A changed program that diverges late mixes two versions

**Found by** the models that wrote the fixes of [the hold](new-handle-escapes-hold.md) and of [its deadline](hold-breaks-recovery-deadline.md),
as the limits of those.

**How it showed.** An updated program made a new call with its own handle, and opened an old further handle 40 s later. The hold had
given up on that handle after 30 s, so the new call was logged before the program diverged.

**Cause.** A hold must end although some logs are unchecked. The cluster cannot see which program a worker runs, nor what it will do next.

**Fix, for a job with another command.** There the cluster knows of the change. The hold keeps waiting for each further handle, unless that has
stopped cooperatively or the operator has accepted a divergence. If its worker waits for the hold, and the handle replays no call for 30 s, the job fails
with nothing changed, and the error names the handle. Logs of formats before 5 apply as they did.

**Cost.** It refuses a correct update of a program that opens an old handle only after a new call, or computes for over 30 s between its calls while
another thread waits. That user must finish the handle, or pass `--accept-divergence`, which also turns off the comparison of contents. This was first
judged too high a price. But the refusal changes nothing, and a mixed job cannot be repaired.

**The rest is open, because each form has an unchanged twin that looks the same until the hold ends.**

| The changed program | Its twin | Holding both would |
|---|---|---|
| has the same command, and opens a handle late | opens it only after its new call has returned, or never | block the twin for ever |
| diverges over 55 s after the crash of all workers | has a long replay | keep the other processes from their 60 s |
| replaces the file of a running job, and one worker restarts | is a plain crash | stop survivors, whose calls no replay can check |

**Built, and not kept.** `is_required_child` applied the rule for another command to every resume. The script then failed its job with nothing changed, on real processes. But so did the twin:
five tests failed, among them `r26_abandoned_child_handle_delays_only_one_resume` and `r26_open_child_handle_is_awaited_until_its_worker_has_waited_for_the_timeout`. An unchanged program that opens a
handle at its first use would need an operator at each resume, and so in each Slurm allocation.

**Considered, and not built.** A digest of the executable misses scripts, libraries and input files. The modification times of all files that the command names would cover a script, but not its
imports, and would take an output file for a change of the program.

**Tests.** `r26_new_command_that_omits_an_old_handle_fails_the_job_and_changes_nothing`, `r26_new_command_stays_held_while_the_replay_of_a_child_advances`
and `r26_new_command_may_omit_a_handle_that_has_stopped_cooperatively`. `late_handle_mixes_programs.py` (removed with further handles)
now edits the file of its program, and is expected to fail.
