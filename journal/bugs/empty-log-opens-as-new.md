# A log whose only segment was empty opened as new

**Found by** a model that tested storage, and did not write it.

**How it showed.** A copy of a data directory ran out of space. The copy started, was healthy, and had 0 of 50 tuples.

**Cause.** A log without a valid frame and without a marker counted as new, and as trusted. The server checked only that a
segment had a name.

**Fix.** `store.json` is written after the first frame of every log, so under it such a log is corrupt. With one replica the
server stops, and otherwise the store is replaced. It costs nothing.

**What remains.** With one replica and no marker, a copy that lacks only the *end* of a log has the files that a power loss
during an unacknowledged write leaves. See [undetectable-restores.md](undetectable-restores.md).

**Test.** `unreplicated_server_refuses_a_copy_with_empty_segments`.
