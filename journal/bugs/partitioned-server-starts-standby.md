# A standby replaces a live worker while a server is partitioned

**Found by** a model that tested the survivors of faults, and did not write the code.

**How it showed.** Three agents of a `--standby` job were dead, and their workers alive. One server was restarted, and another
partitioned from the servers 1.5 s later. After [the fix of the heartbeats](heartbeats-lost-at-faulty-servers.md) the script
passed once. In a later run, at a load of 60, standbys replaced two live workers in its fourth round.

**Cause.** Found by reading the code. A worker is meant to alternate between two servers. When one of three died, the rotation
that skips it named its neighbour twice in a row, and the worker then kept that server for both turns for as long as it
confirmed. A partitioned control leader confirms heartbeats until it steps down, after up to 1.2 s, while its successor is elected
after 0.6 s and promoted standbys 0.25 s later. The failing run was not traced, so this chain is inferred.

**Fix.** The two receivers differ whenever two servers are known. Both can still be in the partition of a deposed leader, so a new
leader promotes nothing in its first 1.5 s. It starts standbys as early as before. The script then started no standby in its 6 rounds.

**Rejected.** Answering each liveness report only after a quorum has confirmed the leader. That is a round of Raft for every report, and a
leader that takes over 100 ms would make all workers broadcast their heartbeats.

**Cost.** If the control leader is lost with a machine, a standby that is ready at once waits up to 1.25 s longer.

**Tests.** `heartbeats_alternate_between_two_servers_while_a_third_is_suspected` and
`standby_is_not_promoted_while_a_deposed_leader_may_receive_the_heartbeats`.
