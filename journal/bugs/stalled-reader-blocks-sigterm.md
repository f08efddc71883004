# `run` ignored SIGTERM while the reader of its output had stalled

**Found by** a model that tested the operator's tools, and did not write them.

**How it showed.** With `run | less`, or a `tee` to a hung file system, SIGTERM did not suspend the job.

**Cause.** The blocking write ran on the only thread of the runtime, which also receives the signals.

**Fix.** Each copy runs in its own thread, and so does each notice of a signal: the first fix missed two, which blocked with `2>&1`. After a suspension, `run` exits only when the reader has taken the output.

**Cost.** One short thread for each poll of the output, at most 20 per second.

**Tests.** `sigterm_suspends_the_job_although_the_reader_of_the_output_has_stalled` and
`sigint_ends_run_although_the_reader_of_both_streams_has_stalled` time out without the fix.
