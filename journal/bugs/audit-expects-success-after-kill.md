# The audit demanded exit status 0 after it had killed a finishing worker

**Found by** the test suite, once.

**How it showed.** `job attach` exited with 1: "solver-5-1 failed after it had called finish: killed by signal 9". The record of that worker
ends with its `finish`, 0.1 s after the audit had begun to kill its rack.

**Cause.** The test was wrong. Since 0.3.0 a job exits with 0 only if every worker ended well after its `finish`. Solvers finish
throughout a campaign, so any kill can hit that interval.

**Fix.** The audit derives the exit status from its own faults. The job must have finished, with all its processes. It must exit with 1 if it names a
process that failed after `finish`, and with 0 otherwise. The audit must itself have ended the last incarnation of each process that is named.

**Test.** `test_only_a_fault_after_finish_explains_a_failed_exit`.
