# Restores that leave no trace

These were known limits, and a model that tested replication reproduced the first. Each argument gives two runs that the
running servers cannot tell apart, and that need opposite answers.

## A rebooted majority with a dead third waits for an operator

A shard is on A, B and C, and C is down from time 1.

| Run | After time 1 | At the end |
|---|---|---|
| 1 | All lose power. | B and C start. |
| 2 | B is copied. A and B acknowledge a put. All lose power, and B is restored. | B and C start. |

B and C have the same disks and no markers in both runs, and A is silent. Serving is right in run 1, and loses an
acknowledged put in run 2, in which only one disk has failed and A may return. So both must block. The operator knows which
run it is, and says so with `--accept-data-loss`.
`test_rebooted_majority_serves` shows that wait, and is expected to fail.

The argument assumes that nothing outside the three disks survives. The stop records in the rendezvous directory do, after
a clean stop, and then the option is not needed. They do not end the wait by themselves: a backup that has B and that
directory restores both. A counter that no restore reaches, such as that of a TPM, would break the argument, and tuplelog
has none.

A second reader checked this for clean stops, which that script makes. A, B and C stop, and B and the rendezvous directory are saved, as the
runbook does. A and B start, acknowledge a take, and stop. The machine that has B and exports that directory is restored. B and C then have
the files and the matching stop records of a run in which nothing happened after the first stop. One machine has failed in each run.
Trusting the records would hand that tuple out twice, and
`cleanly_stopped_majority_blocks_because_one_may_be_restored_with_the_rendezvous_directory` builds that run and requires the wait.

No other protocol avoids it: {A, B} must serve without C, {B, C} would have to serve without A, and they share only B, whose whole state
can be set back. The change time of a record would reveal `cp` and `tar`, but not a restored image. So the tuples survive the reboot, and
they are available once A returns or the operator declares it lost.

## A resumed snapshot of a running machine, and a sole replica without its marker

In run 2 above, let B be resumed with its memory instead. It then has its marker, and equals a B that was merely paused
from time 1, with A dead. That run has a live majority and one failure, so it has to serve. Clocks do not separate the two,
since a paused machine sees the same jump. A hypervisor's generation id would; it is not read. Once any peer that heard the
later B answers, its evidence retires the resumed one.
`resumed_snapshot_serves_stale_data.py` (now deleted) restores the markers with the
disk, and is expected to fail.

A sole replica that is restored on another machine equals one that was moved there at the time of the copy, which has to
serve. The argument fails if the store has stopped cleanly since the copy, and the rendezvous directory was not restored.
Its stop record then differs, and the server now refuses to start
(`unreplicated_server_without_markers_refuses_a_copy_from_before_its_last_clean_stop`).

That argument had stopped too early, at "after a kill there is no record". A backup is made while the server is stopped, so whatever it
lacks was written after a *start*, and a start can be recorded. A sole replica now writes a token at each start, to its store and then to the
rendezvous directory, and refuses a store that lacks it
(`killed_unreplicated_server_without_markers_refuses_a_copy_from_before_its_last_start`). That also refuses the original once its copy has
run with that directory. The first version counted the starts, [which was wrong in five ways](start-count-misjudged-copies.md).

What remains is a copy made *while the server runs*, followed by a crash of the machine, and any cluster without that directory. Detecting
the first would take a write to the shared directory for each commit. So this is a choice of cost, and no proof: without that write, the copy has the files of a server
that crashed at the time of the copy and was moved, as the Slurm script does after the loss of a node. Refusing both would end every such job until an operator acts, and neither way brings the writes back.
`sole_replica_serves_live_copy.py` (now deleted) shows it, and is expected to fail.

A second reader agreed that this is a choice, and that no fix of it was tried. There is a cheaper, partial one: recording the mark of each log in the rendezvous directory every
few seconds would reveal every copy that is older than that. It was not built. It adds a continual writer to the shared file system, and a fault in it would refuse the only copy of the data.

A copy of one *replicated* server that starts in place of its original has no marker. It is verified like a moved one, and so serves
nothing stale. Copies of all servers are a restore of a backup.

## A founder that was restored to its first replica

It blocked the control shard, because it answered checks for its later replica from the earlier one, which never synced their
announcements. It now reports that it needs none. The test is
`old_disk_with_an_earlier_replica_does_not_block_the_other_voters`.

The resumed snapshot and the live copy of a sole replica are now assumptions of the guarantees, and their scripts are deleted.
