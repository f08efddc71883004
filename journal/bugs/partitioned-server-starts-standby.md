# A standby replaces a live worker while a server is partitioned

**Found by** a model that tested the survivors of faults, and did not write the code.

**How it showed.** Three agents of a `--standby` job were dead, and their workers alive. One server was restarted, and another
partitioned from the servers 1.5 s later. After [the fix of the heartbeats](heartbeats-lost-at-faulty-servers.md) the script
passed once. In a later run, at a load of 60, standbys replaced two live workers in its fourth round.

**Suspected cause.** Not examined. Presumably those workers had no server that could forward their heartbeats for 1 s.

**Open.** It showed in 2 of 4 runs of that build.

**Test.** [`partitioned_server_starts_standby.py`](../../tools/known_issues/partitioned_server_starts_standby.py), expected to
fail.
