# Eight crashes in a replay voided the peer checkpoint

**Found by** a model that tested recoveries, and did not write them.

**How it showed.** Incarnations 2 to 8 restored step 100. The ninth started from step 0.

**Cause.** A copy is used only while its author is among the last 8 incarnations. Each was assumed to publish the checkpoint again under its own id, but
one that dies before its frontier does not.

**Fix.** A full lineage drops the predecessor instead of its oldest entry, if that completed no new call and restored the same checkpoint as its successor. This
applies only in control format 4.

**Rejected.** Dropping every incarnation that never became live: a replay saves checkpoints too, and one of them may be the newest.

**Cost.** None known.

**Test.** `crates/tuplelog-state/src/control/tests/lineages.rs`.
