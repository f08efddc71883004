# Continuing after a reboot beside a dead server

This continues [rollback-markers.md](rollback-markers.md).

## Problem

A shard has the voters A, B and C. A rebooted B has no rollback marker, and its disk may be an old copy, so it waited for every peer with which it might have
formed a quorum. Three ordinary faults therefore stopped a whole job until an operator acted, although a majority was intact.

| Fault | Why nothing proved B current |
|---|---|
| C dies, and B reboots 5 s later. | B and C may have committed without A. |
| All servers are stopped cleanly and rebooted, and one does not return. | The same. The stop record only spared the operator `--accept-data-loss`. |
| All machines lose power, and 16 bytes of each log of C are corrupt. | No manifest followed the damage, so C could not say where its logs had ended. |

## Three voters alone cannot do both

Take the state in which C has been silent, and A and B have noted that in any way.

1. B reboots. A and B should continue.
2. A is cut off, and C returns. B and C should continue, as any Raft majority does.

If the second is allowed, let B and C commit, C die again, and B return with a copy of its disk from that state. A and B then see exactly what they see in the first. So
without a fourth party or a clock, one of the two has to block.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Log that C counts for no commit, or demote it to a learner | It gives up the second case. "Kill a follower, kill the leader, restart the follower" would block, and a demoted C could not even be readmitted by an operator. |
| The same, as a lease of some minutes | It gives both, but a suspended virtual machine of A would break safety. |
| The control shard as the fourth party | It needs a linearizable write for each proof, and cannot serve itself, so a cluster of three or four servers gains nothing. |
| The memory of another server | It needs no new assumption, and works with seeds. But three servers have no fourth, a power loss erases it, and after its restart the second case blocks. |
| A file in the rendezvous directory alone | A hung shared file system would keep a returning server out. |
| *Chosen:* that file, or the marks of A | A readmission needs one of them, and a proof needs both. |

The result is local to B: it ignores C, and records that. There is no log entry and no change to Raft. It also covers a reboot of A and B together.

**The price** is one assumption: the file system of the rendezvous directory is not rolled back to a snapshot together with a data directory. A token includes the
change time of its file, so `cp -a`, `tar` and `rsync` cannot restore one. An exclusion relies on the assumption only after a readmission during which A was silent, since
A is asked first.

The likely way to break it is a server that also exports the rendezvous directory: one snapshot of its disk then holds both, and the release before this one detected that rollback.
So such a server trusts no token once a peer has recorded that its own data is elsewhere. If all stores are on that file system, a snapshot rolls them all back, which was never detectable.
What remains are two snapshots of two file systems. Only a unit test covers this rule; no snapshot was restored.

A crash just after the creation or before the removal of a token leaves its empty file behind, as does a server that never returns.

**Three voters only.** With five, A may readmit C and commit with B, which still excludes C. If A and B then both return with old disks, which five voters
tolerate, only C has that entry. With one dead and one rebooted, the other three of five have a leader anyway.

## The model

`tests/cluster/model.rs` gives `stateright` three voters and a copy of the disk of B, which is taken at any step and may run beside its source. Raft is reduced to votes and whole logs.
It has no membership changes; the simulations have those.

| Highest term, log length, exclusions | States | Time on 2 busy cores |
|---|---|---|
| 2, 2, 1, as in the test | 228,882 | under 4 s |
| 3, 3, 2 | 38,070,353 | 197 s |

Neither has two leaders in a term or conflicting commits. Without any one of nine rules, or without the assumption, the smaller model finds a violation in 11 to 16 steps.

- **The token must be redeemed, and not just seen.** Otherwise the source of a moved directory readmits C, and forms a majority beside the copy.
- **The record must be revoked before A syncs the mark.** Otherwise a copy from between the two has that mark, and a valid record.
- **The vote floor must be from the announcement.** The model takes it there, and the code took the lowest of all responses. If A restarted and lost its last marks, that
  missed what A had since committed with the source of a copy. This was so before exclusions too.

## Clean stops

The stop record was not trusted because it may be restored with the data directory. Its change time now excludes that, under the same assumption, so a clean stop saves
the markers. That also covers the opposite order of faults: a planned reboot during which a peer dies. The source of a moved directory still has its markers in memory,
and the copy announces nothing, so a start that finds saved markers and not their record trusts no log. The flag that told `declare-lost` of a clean stop is deleted.

## Damage

A log now writes its manifest within 1 s of any write, which costs a busy log a few kilobytes each second, and a quiet one a second sync. Damage to an earlier frame then retires only
the replicas with an entry in it, and their last index is known. That alone would still block under load, because a leader has entries that nobody else has, which look like entries that an old disk has forgotten. So
the uncommitted entries are salvaged too, as they were for a corrupt snapshot.

Assuming that a damaged C is the one fault of three, and so trusting A and B, was rejected: an old disk must not vote even then.

## Wrong guesses

- That only heartbeats need to reach an excluded peer. A peer without a marker and with a short log never campaigns, so if B had no leader either, nobody spoke.
  An existing scenario found it. Pre-votes now pass too.
- That a readmission could simply remove the token, as a proof does. In simulator seed 68 a server was superseded 1 ms after that, before its own write, and the third voter was retired.
  Its successor could not tell that removal from the proof of a copy, and ignored the peer for good. A cancellation now renames the file, so it can be repeated.
- That a clean stop could have a token of its own, named in the store. If that file was damaged, the start could not remove the token, and an older copy could use it later.

The new fault of the simulator also showed an older false alarm, in seed 347. A disk was restored from a time after which it had spoken only to a removed replica. Its peers rightly
admitted it, and the evidence of that replica then made it exit as a fork. A witness whose replica id is below that of a member is now ignored.

## What still blocks

| Case | Why |
|---|---|
| B crashes and reboots, and C dies before B is back, or less than 3 s earlier; or all lose power, and one does not return | B had excluded nobody. For the first, A could use the token of C on behalf of B; that was not built. |
| A cluster with seeds | Its machines share no directory. |
| Damage to the last second of a log, or to an uncommitted entry, with a reboot of the others | The end of that log is unknown. |
| One of five voters is dead, and two others reboot | See above. |

`status` then prints one command. It used to name `declare-lost` without the option that the command demanded, and one server at a time.

## A lost token and a lost third voter

B excludes C, its token is gone, and A is dead or retired for an old disk. B and C are intact, but they see exactly what they would see if a copy of B had redeemed the token and committed with A.
So they wait for `declare-lost --accept-data-loss`. The model has a retirement of A and restores of the token file for this. If a retired A answers for a mark, as it
[once did](flaky-tests.md#a-retired-replica-must-not-answer-for-a-mark), the model finds the lost commit, and `source_of_a_moved_directory_does_not_readmit_a_voter_beside_a_retired_partner` fails.

## An exclusion that outlived the outage

`server_that_crashes_and_reboots_beside_a_dead_one_serves` failed once, and then in 8 of 40 simultaneous runs: tokens were left. The first guess, a kill before the record was written, was
wrong, since the tokens dated from the return of the dead server. One follower gets only a check from another that returns. It was ignored if it came while the receiver was itself
being verified, had no response of that peer, or was still creating its token. The follower then kept excluding a live voter until the next election, which cost time and no safety.
A replica now remembers that check, and acts on it at its next tick. The test passed 40 of 40 afterwards, and a scenario returns the voter at 200 offsets.
