# A removed fence allowed two owners

**Found by** a model that tested storage, and did not write it.

**How it showed.** A cleanup removed the empty fence files of a running server. After a later takeover, the old server
acknowledged 100 puts that no open recovered, and overwrote the rollback markers of its successor.

**Cause.** The owner reads its fence through a descriptor, and a successor revokes it by name.

**Fix.** A fence without a link fails the check, with an error that names the cause. An idle server notices within a second.
Creating the fence again would be wrong: a successor may have come in between.

**Cost.** One `fstat` for each check. A cleanup of the data directory stops the server until it is started again.

**Tests.** `owner_whose_fence_is_removed_fails_the_check`, `idle_server_exits_when_the_fence_of_its_data_directory_is_removed`.
