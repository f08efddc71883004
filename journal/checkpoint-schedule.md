# When a checkpoint is due, and what a second one does

## Problem

A process must be back within 60 s, and a replay repeats all computation since the checkpoint. Only the
client knows that time, so it decides. None of the constants below has been tuned by measurement.

## A checkpoint during an upload

| Option | Problem |
|---|---|
| Abandon the upload | A program that checkpoints faster than it uploads never commits one. |
| Block the program | Admission during a storm of checkpoints would stall the computation. |
| Ignore the new one | `wait=True` would return for a state that is not saved. |
| Queue all | Unbounded memory. |
| Queue the newest (chosen) | At most two checkpoints in memory. A waiter waits for its id or a higher one. |

## A wrong guess: never due during an upload

The first version returned false from `is_checkpoint_due` whenever an upload was in progress. Review
found a failure: a checkpoint starts for time, with little retained; the upload is slow; the program takes
more than the retention limit meanwhile and blocks; the commit frees almost nothing; the call fails with
`RetentionLimit`, although the program did everything that it was told. Retention is now measured from
the newest checkpoint, committed or not, and makes one due during an upload too. The test is
`program_that_follows_the_schedule_waits_at_the_retention_limit`.

## Known approximations

These describe the schedule before `peer-checkpoints.md`, which added a period and measured rates.

- The client counts bytes as released at the commit. The shards free them about a second later.
- The estimate assumes 100 MB/s of download per process, for a rack that recovers at once.
- The time to upload and download a checkpoint counts for at most half of the replay budget. Past that,
  the budget is missed, which is better than doing nothing but checkpoint.
