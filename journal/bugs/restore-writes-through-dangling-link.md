# A restore overwrote a disk of the original cluster

**Found by** a model that tested the operator's tools, and did not write them.

**How it showed.** The data directory of a server was a link to another disk, which was not mounted during the backup. The backup named the missing store. Once the disk was back, `restore --accept-data-loss`
exited with 0, and had reset the replicas on that disk. With two such servers, puts that the original had acknowledged after the backup were in neither cluster. If the disk stayed away, the restore failed with `File exists`.

**Cause.** A dangling link is no directory, so it was listed as an ordinary link. The restore created it again, and chose the same path for the replacement of the missing store.

**Fix.** A restore turns each link at the path of a server's data, or at its parent, into an empty directory. It does so when it writes, so that holds for existing backups too.

**Cost.** None.

**Test.** `test_restore_writes_through_no_link_of_a_missing_disk`.
