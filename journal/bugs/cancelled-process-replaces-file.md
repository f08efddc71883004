# The `take_file` of a cancelled worker replaced a newer file

**Found by** a model that tested the clients, and did not write it.

**How it showed.** A machine was paused while its match arrived. The job was cancelled, and the next one downloaded to the same path. The old worker woke up and
renamed its file.

**Cause.** Only a successor fenced a rename, and a cancelled, retired or forcibly finished process has none. `publish` had the same gap.

**Fix.** A rename starts at most 50 ms after the start of a request that a shard would have refused to a finished process. If the logged call is older, the
client asks the tuple shard of that call with a `Gather`. The limit doubles with each repetition, so a slow link ends too. A pause between the reading of the
clock and the rename remains possible, as with any lease.

**Rejected or wrong.** My first design asked the control shard, as a replay does. That would have blocked `take_file` without it, against P5. Letting each
download delete the staging files of finished processes needs a listing of the directory, and a query for every other process.

**Cost.** One round trip with a quorum read for a call that has lasted over 50 ms, and one more thread for a download.

**Test.** `test_finished_process_replaces_no_newer_file`.
