# Upgrades of one node at a time

**This is a design. Only the [restart with the same wire version](../docs/operating/runbook.md#upgrade) exists.** That ran once, with 3 servers, 3 agents and 9 workers in a loop of
collectives, and a copy of the same executable: no worker restarted, and the longest step took 0.22 s. No two different builds have been mixed.

The newer release can do all the work, because a listener already answers another wire version with its own.

| Option | Judgement |
|---|---|
| A version for each connection | Relays, forwarded requests and datagrams would need transcoding. |
| One *active version* for the cluster, in the control state and the map (proposed) | A new binary encodes everything at that version, so a rollback is possible until it is raised. |

1. Freeze the wire of a release with a fixture that has one encoded value of each variant: client and server messages, replication, hellos, holders, workers, shims, launches, and the record files of agents.
2. Wire types then follow the [rules of stored ones](../docs/internals/control-log.md#rows). Messages contain stored types, so `with_format` must select both versions.
3. Until the active version is raised, a new binary keeps the version of `store.json`, writes entries and snapshots in the old formats, and refuses requests that need the new one.
4. A new listener accepts both versions. That also serves old shims, and workers, whose client library is part of their pinned program. So it must go on after the upgrade.
5. Nodes report their highest version. A command raises the active one once every server, also those that are down, and every agent has reported it.
6. An agent needs a way to end without its workers other than SIGKILL, ideally an `exec` that keeps its peer copies.
7. The test is the fault harness with half of its nodes from the previous release.
