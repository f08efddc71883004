# One crash lost the records that a model had written to an open file

**Found by** a model that tested the caveats of the manual, and did not write the code.

**How it showed.** A C, a Fortran and a Python model wrote one record for each step, at its offset. After one SIGKILL, 32 to 35 of 300 were missing, all from before
the checkpoint, and the job exited with 0.

**Cause.** A checkpoint flushed only standard output. The manual asked the program to flush the rest.

**Fix.** Each checkpoint, suspension and `finish` [flushes the files of the runtime](../durable-output.md#buffers). A failed flush is fatal, because glibc discards the buffer,
so a second attempt would succeed without the data.

**Cost.** Three alternating runs of a release build of 0.9.0 and a dev build, on a machine with a load of 60 to 110. Each figure is the median of 40 small checkpoints, in ms. The last column is from later runs, which
also wait for the relay of printed output.

| Client, with one open file | 0.9.0 | With the flush and the [checks](write-error-not-reported.md) | Later |
|---|---|---|---|
| C | 0.13 to 0.17 | 0.24 to 0.29 | 0.73 to 1.08 |
| C, with `wait` | 3.9 to 15.2 | 15.7 to 27.4 | 6.4 to 22.5 |
| Fortran | 0.15 to 0.16 | not measured | 0.85 to 1.20 |
| Python | 0.44 to 0.51 | 0.65 to 0.77 | 1.22 to 1.47 |
| Python with 5 million lists | 0.43 to 0.50 | 0.62 to 0.69 | 1.20 to 1.52 |
| The same, with a new file in each step | 0.45 to 0.51 | 119 to 157, with a full search for each | 1.12 to 1.49, with the young objects first |

A full search of 5 million objects takes 116 to 205 ms. `finish` varied more between runs (3 to 149 ms) than between releases. 300 workers with three waited checkpoints took 2.6 to 3.7 s with 0.9.0, and 3.5 to 4.7 s in the later runs.

**Test.** `test_checkpoint_flushes_open_files_or_fails_its_handle` and `test_checkpoint_flushes_reopened_files_but_no_copy_of_a_fork` in `tools/testbed/regressions/test_durable_output.py`.
