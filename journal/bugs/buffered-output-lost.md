# One crash lost the records that a model had written to an open file

**Found by** a model that tested the caveats of the manual, and did not write the code.

**How it showed.** A C, a Fortran and a Python model wrote one record for each step, at its offset. After one SIGKILL, 32 to 35 of 300 were missing, all from before
the checkpoint, and the job exited with 0.

**Cause.** A checkpoint flushed only standard output. The manual asked the program to flush the rest.

**Fix.** Each checkpoint, suspension and `finish` [flushes the files of the runtime](../durable-output.md#buffers). A failed flush is fatal, because glibc discards the buffer,
so a second attempt would succeed without the data.

**Test.** `test_checkpoint_flushes_open_files_or_fails_its_handle` and `test_checkpoint_flushes_reopened_files_but_no_copy_of_a_fork` in `tools/testbed/regressions/test_durable_output.py`.
