# `node declare-lost NAME` also declared the successor of the server lost

**Found by** a model that read the code. Another reproduced it with real servers.

**How it showed.** A rebooted cluster waited for a server whose disk was lost, and a new store already ran under its name. The command was paused
until the new store had all the replicas. It then exited with 0, and that healthy server was `lost`.

**Cause.** The command retries until the control shard has dropped the store, and resolved the name in each attempt. The control shard forgets a
replaced store once it has no replicas, so the name then denoted only the successor.

**Fix.** The name is resolved once. A store that the control shard has forgotten needs no record. An attempt that began before the timeout is no longer
the last, so a pause of the command cannot fail it.

**Cost.** A failure is reported one attempt later, which is about 3 s while the control shard is down. A *new* command with that name still
selects the successor, which is then the only server that has it.

**Test.** `retry_of_a_declaration_does_not_select_the_successor_with_the_same_name`.
