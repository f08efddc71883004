# A server does not start while the rendezvous directory is on a full file system

**Found by** the model that fixed the rebuild of unreadable stores, in one of its tests.

**How it shows.** The server exits with "cannot publish the address". Its data is intact, and it starts once the file system has room.

**Cause.** A server writes its address to a new file at each start. Its reserve of disk space covers only its own data directory.

**Open.** No fix was tried. A server that started without its entry could not be found by new clients if its address had changed.

**Test.** [full_rendezvous_stops_server](../../tools/known_issues/full_rendezvous_stops_server.py), expected to fail.
