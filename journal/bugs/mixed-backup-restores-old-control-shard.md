# A restore accepted a control shard that was older than another store

**Found by** a model that tested backups, and did not write them.

**How it showed.** Eleven servers were copied on one day, and the twelfth after the next stop. `restore --accept-data-loss` did not list the control shard. The
restored cluster gave out ids again, so a new space had the tuples of another.

**Cause.** Only the stores whose later marks the late one had saved counted as old. The records of the rendezvous directory were compared only if no mark had flagged a store.

**Fix.** A copy is current only if it has not run up to the time of every part that may be later. The marks now order the parts, and the records decide for each store.
With seeds there are no shared records, so once marks prove a mixture, each store with a shorter history than another counts as old. The first fix
missed that a crash leaves no record either, which a second tester showed; the histories now decide there too.

Counting all stores of the earlier part as old would be simpler, but lists shards that lose nothing: a store whose record is equal in both parts has not run in between.

**Test.** `test_restore_of_two_days_reports_each_shard_whose_majority_is_old` mixes the copies of nine servers in 16 ways, with and without seeds and crashes, and
computes the expected list from the placement.
