# A read outage during a start loses every shard

**Found by** a model that tested the fixes for [copies](copy-joins-original.md) and damaged stores, and did not write the code.

**How it showed.** The servers started while reads of their snapshots failed with `EIO` for 5 s. After the outage and a restart,
no shard had a majority (3 of 3 runs). 0.2.0 exits instead, and has every tuple at the next start.

**Suspected cause.** [A fix](read-error-costs-more-than-a-replica.md) made `Recovery::read_prefix` turn two consecutive errors
into `Corruption`. That retires the replica, which is final.

**Open.** An unreadable replica should stay stopped, with its files, until a majority has replaced it.

**Test.** [`transient_read_error_retires_replicas.py`](../../tools/known_issues/transient_read_error_retires_replicas.py),
expected to fail.
