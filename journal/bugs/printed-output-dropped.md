# A disk that was full for 3 s dropped what a model printed, and the job succeeded

**Found by** a model that tested the caveats of the manual, and did not write the code. The filter was a lead of a model that tested supervision.

**How it showed.** 266 to 269 of 600 lines were missing. In `model > >(xz > out)`, the filter was killed 0.5 s after exit code 0.

**Cause.** The relay of the shim discarded the bytes of a failed write, and the pipe hid that from the program. Nothing ordered a checkpoint after the output before it.

**Fix.** The relay keeps up to 4 MiB, retries, and then stops reading, so the program waits. Each checkpoint call first waits until the shim has written the pipe. That is in the call, because the agent, and not the client,
syncs for a peer checkpoint. Exit code 0 is reported once all is written, and a process that reads a pipe then gets 20 s, or longer while it runs. After any other exit the rest is dropped, since the successor prints it again.

After 5 minutes a waiting checkpoint or exit ends the worker with a fault of its machine, whose text names the file and the error. A shim has no other way to tell the operator. A worker that only waits for its pipe is left alone,
because it may have no checkpoint to restart from.

**Cost.** The median call of a background checkpoint of one byte took 286, 356 and 321 µs in a debug build, against 21, 12 and 20 µs in the release build of 0.9.0, in alternating runs on a loaded machine. A full output disk now stalls a job. A daemon that reads a pipe and ignores its end delays the finish by 20 s.

**Not covered.** Output that is still in a filter or an MPI launcher at a checkpoint.

**Tests.** `output_that_its_file_cannot_take_is_written_later`, `test_checkpoint_waits_until_the_printed_output_is_written` and `test_filter_completes_its_file_after_the_exit_of_the_worker`.
