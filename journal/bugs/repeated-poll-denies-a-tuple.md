# A repeated poll of a finished handle denied an existing tuple

**Found by** a model that followed up a lead, and reproduced it on a local cluster.

**How it showed.** A worker took one of two tasks with `try_take` on a further handle, saved a checkpoint, finished the handle and was killed. Its successor restored that
checkpoint and repeated the call. It got "no match", although the original had matched and the second task was in the space. The job finished with a wrong result.

**Cause.** [An exception for loops that drain a queue](replay-writes-past-logged-finish.md) answered every take with a timeout in place of a logged `finish`. It assumed
that the original had found nothing. The checkpoint had trimmed the determinant that could tell.

**Fix.** The first `finish` of a further handle stores the hashes of its last 16 distinct polls whose last outcome was "no match". Only those find nothing again. Any other
call is a `Divergence`, before a request.

| Rejected, by reasoning | Why |
|---|---|
| Remove the exception | A correct loop that drains a queue and saves a last checkpoint would fail after one crash. |
| Probe the space | That loop would fail whenever a new task has arrived. And the lack of a second task does not make "no match" the answer of the original. |
| Return the original's tuple | It is freed, and the checkpoint may have counted it. |

**Cost.** One command and up to 16 hashes for each retained handle, in control format 6, and one hash for each poll of a further handle; not measured. A loop that ends
at a sentinel tuple, and polls again after restoring its last checkpoint, now diverges, as it does with a blocking take. Its checkpoint must record the end of the loop.

**Limit.** A handle that finished under 0.4.0 has no hashes, and keeps the old answer.
`poll_that_had_matched_diverges_on_a_handle_that_finished_before_format_6` is expected to fail.

**Tests.** `poll_that_had_matched_diverges_after_the_last_checkpoint_of_a_finished_handle` on real processes, and `repeated_finish_keeps_the_missed_polls_of_the_first`.
