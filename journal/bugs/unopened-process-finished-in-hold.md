# A changed program finished processes that had never run

**Found by** a model that tested the commands of an operator, and did not write them.

**How it showed.** A job of `python model.py | tee log` was suspended while half of its processes waited for slots, and resumed with a
syntax error. Three of the waiting ones started and were marked finished. The old program then ended the job with 5 of 8 results.

**Cause.** Exit code 0 finishes a process that was never opened, and the pipeline turned the syntax error into code 0. Only the client
library enforced the hold after a resume, and this program never reached it.

**Fix.** During a hold such an exit puts the process back in the queue, and the scheduler skips it until the hold has ended.

**Not chosen.** Counting the exit as a failure would fail a job whose other group is a plain script, at every resume. Starting no unopened
process during a hold would starve the workers that use only further handles, whose logs the hold awaits.

**Regressions of the first version.** A model that tested the fix found three ways for a hold to await the very process that it kept from
starting: the mark was never cleared, so the process had a log by the next resume; the hold awaited the abandoned process of a shell
command; and it awaited a handle of an earlier release, which did not count against exit code 0. The mark now ends with the next
assignment, an awaited process always starts, its exit is a failure, and no hold awaits a shell command.

**Cost.** A script that opens nothing and ends within a hold runs twice.

**Test.** `handles::unopened_process_that_exits_with_0_in_a_hold_runs_again_after_it` in `tuplelog-state`.
