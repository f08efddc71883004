# A reader of a running worker got parts of different checkpoints

**Found by** a model that tested the manual's caveats, and did not write the code.

**How it showed.** A plotting script opened stream 0 read-only, and stream 1 two seconds later. One plot in twelve had steps that were over 200 apart.

**Cause.** Each open loads the part that is durable at its own time, and nothing related two opens.

**Fix.** The client remembers the checkpoint that it last got for stream 0 of a worker, and refuses a further part of another. If it has not read stream 0, it refuses a further part
unless the worker is stopped, because another OS process may read the rest. `process export --stream` is such a reader.

**Rejected.** Refusing every further stream of a running worker would end readers that are right. An option that names the expected checkpoint protects only those who pass it.

**What remains.** One OS process reads stream 0, the job runs on and stops, and another reads stream 1. Nothing relates them. An extra part that coincides with a due one, or a message across a
checkpoint, is a wrong program that sends the same requests as a right one.

**Cost.** `process export` of a further stream needs a stopped job, and so cannot get a part that only agents have.

**Test.** `test_reader_gets_no_parts_of_different_checkpoints`.
