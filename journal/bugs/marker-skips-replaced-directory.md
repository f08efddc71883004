# `--marker` skipped the sets of a model that replaces their directory

**Found by** a model that tested it against release 0.9.0, and did not write it.

**How it showed.** A model ran `rm -rf RESTART; mv new RESTART`, and wrote the marker there. Every set but the first was skipped with a false warning, so a crash in cycle 7 restarted at cycle 1.

**Cause.** The deletion of the old marker counted as a write of it, and those of the other files as [later changes](marker-saves-later-cleanup.md). The new marker preceded the watch of its directory, so no event
reset that.

**Fix.** The order of the events is forgotten when the marker is deleted or moved away, and when its directory gets another watch. Timestamps then decide, as for a marker from another machine.

**Cost.** None.

**Test.** `test_marker_saves_a_set_that_replaces_its_directory`.
