# A reboot beside a server with a hung disk blocked its shards

**Found by** a model that tested the servers under faults, and did not write them.

**How it showed.** The writes of one server of three hung, and another machine rebooted 20 s later. 12 of 25 shards had no leader, `status` printed no command, and `declare-lost`
refused the running server.

**Cause.** A follower answers heartbeats without its disk, so it was never [excluded](../exclusions.md). The rebooted replica then needed it to sync a mark. The other 13 shards
had changed their term, after which a heartbeat response does wait for the disk.

**Fix.** A log whose frame has been pending for 5 s sends `WriteStall`. Its leader ignores it while the third voter responds and writes, so the rule for a silent voter applies.
The model already allows an exclusion at any step. If the reboot comes first, the waiting replica reports that peer as damaged, and `status` prints a command that works while it runs.

**Rejected by reasoning.** A hung follower that falls silent by itself: if all disks stall, the leader would lose its quorum. Inferring the stall from a mark that does not rise: a follower
that gets no entries looks the same, and once excluded it gets none. A write only on eviction: that needs the control shard, and comes 5 s later.

**Faults of the first fix**, found by a model that tested it. The retry of a frame that waits for free space reset the timer each second, so a full disk never counted; the timer now runs before that retry.
And the other follower kept its exclusion after the hang, as it already did after a pause, because followers send each other nothing. It now readmits the voter once the leader stops reporting it.
`reboot_beside_a_disk_without_free_space_needs_no_operator` and `both_voters_readmit_one_that_returns_without_a_restart` test these.

**What remains.** On a real disk without a free byte, 9 of 25 shards still blocked after a reboot, and `status` printed the command. A bypassed replica refuses entries, so its log had no pending frame
and was not excluded. It first ran out of space at the reboot. Excluding every bypassed replica was rejected by reasoning: it frees its space in catch-ups, which an excluded one does not get. To try: reserve blocks for marks. `test_majority_serves_after_a_reboot_beside_a_full_disk` is expected to fail.

**Cost.** One message of wire version 14. While one log of a server waits for over 1 s, each idle log writes a frame each second. A follower that has stalled for 5 s may need a snapshot afterwards.

**Tests.** `any_reboots_beside_a_hung_disk_need_no_operator`, `old_disk_among_hung_disks_and_lost_tokens_loses_nothing`, `test_majority_serves_after_a_reboot_beside_a_hung_disk` and
`test_printed_command_continues_after_a_disk_hangs_during_a_reboot`.
