# An export was missing after a power loss

**Found by** a model that tested the commands as a user, and did not write them.

**How it showed.** `process export` or `tuple export` exited with 0, the source was deleted, and ext4 was shut down before its next commit. The
bytes survived under a hidden name.

**Cause.** The file was synced and renamed, but its directory was not synced.

**Fix.** Exports and downloads make a name durable with one function, `sync_name`. An export keeps its own rename, because it never replaces a file.

**Test.** `test_directory_is_synced_after_the_file_has_its_name`.
