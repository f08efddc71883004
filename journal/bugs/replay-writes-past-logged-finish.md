# A replay made new calls in place of a logged `finish`

**Found by** a model that tested recovery, and did not write it.

**How it showed.** A worker took three tuples through a further handle, and finished it. A changed program took eight in its replay. The own process
diverged only afterwards. Five tuples were lost, and the original program then got `EarlyFinish` on the longer log.

**Cause.** The `finish` of a retained handle is no part of its hash chain, so the handle was live after its last call.

**Fix.** Any step or join past the frontier of a handle that has ever finished is a `Divergence`, before a request is sent.

**Test.** `call_in_place_of_the_finish_of_a_further_handle_diverges`. The reported scenario passes on real processes.

**Cost.** A program that restores the last checkpoint of a handle must make the same calls before the `finish`. A loop that drains with
`try_take` polls once more after that restore, which the first version refused. So up to 16 calls with a timeout find nothing there, without a request
(`poll_after_the_last_checkpoint_of_a_finished_handle_finds_nothing`). At first that included reads, and another model got a wrong total from a `try_read` that
denied an existing tuple. A read there is a `Divergence` again (`read_after_the_last_checkpoint_of_a_finished_handle_diverges`). So is
[a take that had matched](repeated-poll-denies-a-tuple.md).

**A regression of the first version**, found by a model that tested it and did not write it. A take without a key that was withdrawn before the `finish` is in no
log, so an unchanged successor diverged. Such a call without a timeout now waits without a request, until a signal or another open in its OS process ends it
(`successor_repeats_a_withdrawn_take_before_the_finish_of_its_handle`). A changed program that makes this call takes nothing, but gets no error either.
