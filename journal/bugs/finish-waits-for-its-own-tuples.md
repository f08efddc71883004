# A `finish` waits for capacity that only it would free

**Found by** a model that read the fix of [the last checkpoint](finish-kept-older-checkpoint.md), as its cost.

**How it shows.** With a quota of 256 MiB, a worker takes 144 MB of tuples, saves 100 MB and calls `finish`. That waits with a shortfall of 6 MB, and the job is suspended until
there is more capacity. Release 0.9.0 finished, and dropped the checkpoint.

**Cause.** The taken tuples are freed by the commit of that checkpoint, so the servers must hold both at once.

**Open.** No fix was built, because each order loses data. If the tuples are freed first, a crash during the upload leaves neither the final state nor the log that would recompute it.
If the checkpoint is dropped, the run ends with an older state. A suspension loses nothing, and names the shortfall.

**Test.** `test_finish_needs_no_capacity_beside_its_taken_tuples`, expected to fail.
