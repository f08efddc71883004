# After an upgrade from 0.1.0, an outside process failed a job

**Found by** a model that tested upgrades, and did not write the code.

**How it showed.** A job was suspended under 0.1.0, in a space with an unfinished outside process. After the upgrade and the resume it
finished, but `job attach` exited with 1 and named that process as an unfinished handle of the first worker.

**Cause.** Formats 1 and 2 do not record who opened a process, so the migration presumes a worker for the next hold. When the hold gave
up on the process, it recorded that worker as having abandoned it. The record also outlived a later open from outside.

**Fix.** Only a worker that is known to have opened the process is recorded, and each open clears the record.

**Test.** `outside_process_is_no_late_failure_of_a_worker`.

**Cost.** A true handle from before 0.3.0 that is never opened again is not reported, as in those releases. The first resume still
waits 30 s for the outside process.
