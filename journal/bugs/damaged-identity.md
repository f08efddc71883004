# A damaged `store.json` was believed, or replaced

**Found by** a model that tested storage, and did not write it. A model that read the code added the wrong cluster file.

**How it showed.** With one replica, one flipped bit in `tuple_engine_count` hid two logs. Their shards were founded again,
and `read_all` returned 105 of 300 tuples. An unreadable file made the server a new store, which then got sole replicas,
so that putting the file back no longer helped.

**Cause.** The file had no checksum, and nothing compared it with the directories. Damage took the path of a first start,
which bypassed both the rule for one replica and the check of the cluster id.

**Fix.** Version 4 has a checksum. In every version, a log directory outside the layout is damage. With one replica, damage
or a missing file stops the server if the directory has a store. A new store has the file `uncommitted` until `store.json`
names it, so an interrupted first start is told apart. Each store keeps its cluster id in a second file, so a server with
the wrong cluster file does not delete it.

**Cost.** Two small files. With one replica, the remains of a first start that an earlier release left unfinished must be
deleted by hand.

**Tests.** The four tests in `runtime/identity.rs`.
