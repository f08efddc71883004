# A restored cluster could not go back to the release of its backup

**Found by** a model that tested the operator's tools, and did not write them.

**How it showed.** The runbook makes the backup before an upgrade with the new command. The earlier release refused the restored cluster, so no way back remained.

**Cause.** `restore` wrote the newest `initial_wire_version` and the newest format of `store.json`. That also finished an upgrade without a notice.

**Fix.** The manifest records both, and `restore` keeps them. A repair raises the format only as far as a start would. A backup of 0.9.0 has neither, and gets the format of 0.9.0.

**The second fix.** A model that reran the tester's script with release 0.6.0 found that this still refused the restored `server.toml`, for `checkpoint_shard_count = 0`.
That key is now omitted at 0, which is its default in every later release.

**Tests.** `test_restore_keeps_the_version_of_the_original` and `test_restore_adds_no_key_to_the_server_file_of_an_earlier_release`.
