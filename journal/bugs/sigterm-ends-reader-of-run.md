# `run | tee` exited with 141 after a SIGTERM to its process group

**Found by** a model that tested the system and did not write it, as a lead. Another model reproduced it on real processes.

**How it showed.** The signal also ended `tee`. In 11 of 11 runs, `run` exited with 141 instead of 75, and in 9 the job was still suspending. A caller
that stops the agents after `run` would lose the new checkpoints. If the write failed before `run` had handled the signal, the job kept running:
in 1 of 6 further runs, and in 2 of 3 where `tee` was ended 50 ms earlier.

**Cause.** A broken pipe ended `run` at once, also during a suspension or with a signal pending.

**Fix.** After SIGTERM, `run` ignores a broken pipe. Before a signal, it waits 0.5 s for one, because the processes of a pipeline get theirs in any order.

**Cost.** `run | head` exits 0.5 s later. A SIGTERM that follows the failed write by more than that finds no `run`, and the job continues.

**Tests.** `sigterm_suspends_the_job_although_it_also_ends_the_reader_of_the_output` gets 141 without the fix.
`closed_pipe_without_a_signal_ends_run_and_the_job_continues` covers `head`.

**Wrong guess.** The report named Ctrl-C. It gave 130 and a running job in 5 of 5 runs, as documented.
