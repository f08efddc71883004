# An outage failed a job, and a misspelled path did not

**Found by** two models that tested unusual environments and the operator's tools, and wrote neither.

**How it showed.** While a shared file system was away, a `spawn` or the restart of a worker whose program was on it
failed the job within 2 s, and stopped the healthy workers. In the other direction, a group with a misspelled working
directory restarted without end once a process of another group had finished.

**Cause.** Whether a failed start counted depended on "this process was opened, or any process has finished". That says
nothing about the path that failed. A missing program always counted. The shim also created the output directory first,
and with it a missing working directory, below the mount point.

**Fix.** A job records the groups of which a worker has run since its last update. A machine fault is exempt if one of
them has the same working directory. A failed launch is a machine fault if one also has the same program. The shim
checks the working directory before it creates anything.

**Wrong guess.** Exempting a failed launch in the state machine looked enough. But only a machine fault moves a process,
so it would have stayed for ever on the one machine that lacks the program. The leader changes the cause instead.

**Cost.** Control format 4. A job whose program was deleted now waits for it, and says so at each attempt. A child with
a program that has never run still fails its job during an outage of that program's file system.

**Tests.** `machine_fault_is_exempt_only_in_a_directory_in_which_a_worker_has_run` and
`child_and_program_of_a_running_job_outlast_an_outage_until_the_job_is_updated` in `tuplelog-state`, and
`job_outlasts_the_absence_of_its_program_and_of_its_working_directory`.
