# A hot standby left an old version of a published file

**Found by** a model that tested the clients as a user, and did not write them.

**How it showed.** An archiver had moved versions 1 and 2 of a file. The machine of the worker paused for 3 s, its hot standby recreated version 1,
and was killed when the original was heard again.

**Cause.** A replay may recreate a missing file because it ends with the last version. That of a standby may end anywhere.

**Fix.** A standby exits where it would recreate a file, as in `take_file`. Keeping its copies until a promotion was not tried.

**Cost.** A worker whose files since its checkpoint have been moved away recovers after its lease, as without a hot standby.

**Test.** `test_hot_standby_recreates_no_published_file`.
