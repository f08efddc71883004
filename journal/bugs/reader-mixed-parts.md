# A reader of a running worker got parts of different checkpoints

**Found by** a model that tested the manual's caveats, and did not write the code.

**How it showed.** A plotting script opened stream 0 read-only, and stream 1 two seconds later. One plot in twelve had steps that were over 200 apart.

**Cause.** Each open loads the part that is durable at its own time, and nothing related two opens.

**Fix.** The client remembers the checkpoint that it last got for stream 0 of a worker, and refuses a further part of another. If it has not read stream 0, it refuses a further part
unless the worker is stopped, because another OS process may read the rest. `process export` refuses every stream of a running worker.

**Failed attempt.** `process export` first allowed stream 0. A user who then suspends the job and exports only the refused streams gets a mixture.

**Rejected.** Refusing every further stream of a running worker would end readers that are right. An option that names the expected checkpoint protects only those who pass it.

**What remains.** One OS process opens stream 0, the job runs on and stops, and another opens stream 1. Nothing relates them, and refusing stream 0 would end every
reader of a running worker. Nor would that suffice: two readers that each found the job suspended, with a resume between them, got the parts 1 and 2. Two unrelated readers send the same requests. `test_separate_readers_get_parts_of_one_checkpoint` is expected to fail. An extra part that coincides with a due one, or a message across a
checkpoint, is a wrong program that sends the same requests as a right one.

**Cost.** `process export` of a worker with several streams needs a stopped job, and so cannot get a part that only agents have.

**Test.** `test_reader_gets_no_parts_of_different_checkpoints`.
