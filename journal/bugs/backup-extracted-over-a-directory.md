# A backup that is extracted over a data directory restores nothing

**Found by** a model that read the runbook, and suspected a mixture of ages.

**How it showed.** `tar -x` over the directories of stopped servers left them at their *later* state, on every shard. That held in four runs, with one and
three servers, and with and without 90 MB of puts after the backup. No mixture was seen.

**Cause.** Each start begins a new segment, and recovery begins at the last one. The backup only adds earlier files.

**Not changed,** since no acknowledged write was lost. The manual now says to restore into empty directories. A file that each start renames would reveal the
overlay, because it would exist twice. It would also refuse a directory that `rsync` has moved in two passes.
