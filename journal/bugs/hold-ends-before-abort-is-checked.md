# The hold ended before the record of a final abort was checked

**Found by** the simulator, with seed 1008200979. A model that did not write the replay traced it. The seed fails at e03186ec too.

**How it showed.** Every log ended with the abort of a mismatched collective, and the job was resumed with a changed program. Two members reported that they had checked their logs,
and diverged about 50 ms later. The hold had ended by then, and the third logged a put of the changed program. Neither version could continue.

**Cause.** The hash of an abort covers only the structure of the earlier calls. The contents of their puts are compared with a hash in its payload. A process reported
the end of its replay as soon as it had started its last logged call, so before that comparison if the payload needed a fetch. A payload that the leader has cached arrives with the log, which made this rare:
99 variations of the seed passed.

**Fix.** An abort counts as checked only once its call has completed.

**Cost.** The hold lasts for one more fetch.

**Test.** `r26_hold_lasts_until_the_record_of_a_final_abort_is_checked`. The seed passes. It was not reproduced on real processes.
