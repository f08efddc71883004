# The first frame of a superseded owner made the log untrusted

**Found by** `chain_of_owners_that_interleave_or_crash_at_any_operation_loses_no_acknowledged_write`, when another fix added
two file operations to each open, and so shifted its schedules.

**How it showed.** A log with an intact marker opened as `RollbackMarkerMissing`. No data was lost, but its replicas would
have waited for all their peers.

**Cause.** An owner passed its last check, and its successor then copied the marker. The owner wrote its boot id into the
old copy, and its first frame into the log, before the successor listed the files. The marker thus missed the last boot.

**Fix.** The owner checks its fence between the marker and the first frame. It costs one read for each open.

**Test.** The same, unchanged.
