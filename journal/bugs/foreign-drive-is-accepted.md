# A server took over the drive of another server

**Found by** a model that tested the servers, and did not write them.

**How it showed.** A server that had all its logs was also given the `--chunk-dir` of a stopped one. It started, and the owner then could not. No data was lost.

**Cause.** The search for another server's store ran only when a log was missing, and after the takeover.

**Fix.** `check_owners` runs before any lock is taken, and replaces that search. A new server cannot be refused in that way, because its drives
look the same after the loss of its own data directory. It no longer supersedes a paused holder of such a drive.

**Test.** `logs_are_spread_over_the_drives_and_found_after_a_move_and_a_wrong_mount_is_refused`.
