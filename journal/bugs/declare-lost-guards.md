# `declare-lost` accepted losses, and promised a way out that does not exist

**Found by** a model that tested replication, and did not write it. The first row was a known limit.

| How it showed | Cause | Fix |
|---|---|---|
| One disk was restored, the third replica lagged in the same term, and the declaration lost 30 of 30 tuples without `--accept-data-loss`. | The refusal needed *evidence* of a loss, and there is none. | It needs *proof* of the opposite: a majority of voters, each admitted or cleanly stopped. |
| The only copy of a shard was declared lost while another member had a new disk. | Only members that were declared lost were discounted. | Each shard of the store needs a leader elsewhere, and a majority that is up. |
| With two of three replicas gone, `--accept-data-loss` exited with 0 and the shard stayed down. | Nothing changes the voters without a leader. | It is refused with or without the option, and the message says why. |

[rollback-markers.md](../rollback-markers.md) rejected the first fix, because the option becomes part of every recovery from
a power loss with a dead server. That is its cost. But there the option is the operator's statement that no directory was
restored, which nothing else can supply: see [undetectable-restores.md](undetectable-restores.md).

Forcing the membership to the remaining replica was rejected: a majority that returns would form a second group. So the
tuples of a shard that has lost its majority stay unreachable, even if one replica is intact.

**Tests.** `declaration_is_refused_if_a_restored_disk_and_a_lagging_peer_have_the_last_term` and
`server_is_not_declared_lost_while_a_shard_has_no_majority_without_it`. Two tests that declared a loss after a power loss
now pass the option; one of them first expects the refusal.
