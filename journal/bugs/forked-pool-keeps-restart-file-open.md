# A forked child keeps a closed restart file open

**Open.** Found by a model that tested the Python client, and did not write it.

**How it shows.** A worker writes, closes and stores its restart file, while another thread forks a `multiprocessing.Pool` whose children only
compute. `checkpoint_file` refused 8 and 10 of 2,000 checkpoints as open for writing. A worker that does not catch that `ValueError` crashes, and
recovers. None was refused with `subprocess.run` instead of the pool.

**Cause.** A child that is forked during the write has a copy of the descriptor for its whole life, and `stable_read.rs` waits only 200 ms for a
writer.

**Considered, and not built.** The manual has a sentence about it.

- Ignoring a forked child that has not called `exec`. A child of a pool may also be the real writer, and `/proc` does not show whether a descriptor was inherited.
  That would trade a refusal, which has no effect, for an incomplete checkpoint.
- Closing the copy in a fork handler. The library does not know a path before its first use, and a program may pass the descriptor on purpose.
- Waiting until the child exits. A pool may live as long as its worker, so the refusal would become a hang.

**Test.** `test_closed_restart_file_is_accepted_beside_a_forked_pool`, which is expected to fail.
