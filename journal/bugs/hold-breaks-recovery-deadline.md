# One long replay kept every process of a crashed job from its 60 s

Found by a model that tested recovery, and did not write it.

**How it showed.** A machine with both workers of a job was killed. One had 60 s to replay, and the other, which checkpoints when due,
resumed after 69.7 s.

**Cause.** The loss of all workers holds a job, in case its program has changed, and the hold waited for replays without a limit.

**Fix.** The two promises conflict, because nothing shows whether a file has changed. The hold now yields while the 60 s can still be met: it
ends 55 s after the last renewal. It keeps no deadline after a resume, a restart of the cluster, a longer outage, or a failure of a replay.
The deadline is logged, so a change of leader does not extend it. The same script now resumes after 55.2 s.

A standby that a further handle had promoted also waited 30 s for its own default handle, which stays read-only and reports nothing. In such
a hold the promotion now stands for those logs. A second report, a hold that awaited healthy workers with names of their own, ended when
every handle began to renew its lease.

**Rejected.** No hold after a crash. It would give up every case in which the replays are short, which is the usual one.

**Cost.** A program that is replaced within 55 s of the crash of all its workers, and diverges only after that, can mix two versions. The
manual now says to replace a program only while its job or its cluster is stopped.

**Tests.** `r26_long_replay_of_another_process_does_not_delay_a_recovery_beyond_its_deadline`,
`r26_hold_has_no_deadline_after_a_long_outage_or_a_failed_replay`.
