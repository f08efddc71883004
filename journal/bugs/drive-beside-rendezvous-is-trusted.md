# A further drive on the file system of the rendezvous directory was trusted after a rollback

**Found by** a model that tested the servers, and did not write them.

**How it showed.** One server had its `--chunk-dir` on the shared file system, which went back to a snapshot. Its chunk replicas redeemed
their restored tokens, and elected an old log. Four acknowledged tuples were unreadable while `status` was healthy.

**Cause.** The guard of [exclusions](../exclusions.md) compared only the data directory with the rendezvous directory. It predates further drives.

**Fix.** The invariant is that no file is vouched for by a token that one snapshot can roll back with it, unless that snapshot has every drive of the cluster.
`can_vouch_for_path` is asked for the path of each log, and for the saved markers. Every drive announces separate data. The thread of the tokens repeats that
announcement each second, since an emptied rendezvous directory had disabled the guard until a restart.

Refusing for the whole server would have been shorter. But a `--checkpoint-dir` on the shared file system would then cost the control and tuple shards their exclusions.

**Not covered.** The guard compares device numbers, so two subvolumes of one snapshot pass it, as does a server that mounts its own export.

**Cost.** One `stat` of the rendezvous directory for each drive and second, off the threads of the engines.

**Test.** `log_beside_the_tokens_redeems_one_only_if_every_drive_of_the_cluster_is_there`, for all 16 layouts of two servers with two drives.
