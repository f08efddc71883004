# Standbys

## Problem

With peer checkpoints, a coupled ensemble of 160 processes with 1 MB each lost 13.3 s to a rack failure, and 10 s of that was the
lease. A shorter lease would restart live workers after every brief outage. So a replacement starts early, without a fence, and takes
over only at the first call that the log cannot answer.

## Detection

The lost rack often has the control leader, and a new leader grants full leases. The options were compared on paper; only the last
was built.

| Option | Why not |
|---|---|
| A 1 s lease at the leader | It starts after the election, which adds 0.6 to 1 s, and a machine that loses only its link to the leader is suspected. |
| Holders watch the machines whose checkpoints they hold | That measures the wrong links, and a standby needs the control leader anyway, for its slot and its description. |
| Servers send the senders heard since their last report, with ages | A leader that stalls reads old reports with new timestamps. The first one makes most machines look silent. |
| Each server sends the whole set of senders of its last second, every 100 ms | Chosen. A report needs no earlier one and no common clock. The leader stores it as it is, and makes about one binary search per agent and tick. |

Only workers can show that merely their agent has died. The end of the agent's connection cannot: `kill -9` of a whole machine closes
it too, and a stopped agent does not. So the workers of a job with standbys send heartbeats. By calculation, 6,400 workers and 800
agents send 41,000 a second, and the leader receives about 2 MB/s of reports; that has not been measured at this size. The blocking
client ran its timers up to 500 ms late between calls, which left too little of the second, so that is now 200 ms.

Two mistakes:

- A server that has just started reports a silence that it has not observed. Reports now say whether the server has heard anybody for 2 s.
- The fault harness (`--seed 113 --servers 4 --standby`) found three workers replaced 60 ms after they had opened. Their machine had
  been killed, and its new agent restarted them before any server had reported it. An open now counts as a heartbeat.

## A standby is an assignment

Unlogged standbys would have needed their own delivery, slot accounting and recovery after a change of leader. A logged one costs one
commit. It gets an epoch of its own, which the promotion keeps. So the agent's supervisor did not change at all, and a crash during a
promotion is decided by which of the two commands commits first.

## Other handles

A worker may open further processes. Making such an open wait for the promotion deadlocks a program that opens it before its first
call. Promoting at that open turns the standby into a 1 s lease. So each handle replays its own log, and the first that must write
promotes the worker. A random name has no log, and still promotes at once; the benchmark's generators now open theirs after the recovery.

`is_replaying` is false at the end of the log, even before the promotion, as it is in any other recovery. Otherwise a program that
skips effects during a replay would lose those that follow the last logged call.

## Output

The agent learns of a promotion from its list, and can miss it if the worker finishes at once. So the client removes a file at the
promotion, and the shim withholds the output while that file exists. Removing needs no disk space, as creating would.

## The first restores missed their peer checkpoints

Standbys started after 1.0 to 1.2 s from the first run on. But in 3 of 6 local runs with a takeover the ensemble lost 7 to 14 s instead of 2.5 s, and
on separate machines 26 s, mostly by replaying from the durable checkpoint. The first guess was that the search waited for the dead owner. That
happened too, and cost 1 s whenever the control leader survived; the leader no longer names a suspected agent. A trace showed the main
cause: some checkpoint stores took over 4 s to reach the new leader, so their searches timed out, and the leader did not know of their
copies. A store talked only to the leader, and so heard no announcement. With the lease, 10 s had hidden that. A store now queries every
control replica with each report, and reports at once in a new term. The two changes were measured only together.

## Simulator

With the existing faults, the 369 passing seeds of 400 opened only 19 standbys, and an isolated original makes no calls. Dropping only the heartbeats of a
machine, half of the time with one link of its workers, gives 601 standbys, 470 promotions and 110 kills during a promotion in the 408
seeds with standbys among the first 1,600. Of the first 600 seeds, 4 catch `promote-past-partial-put` and 1 catches
`promote-behind-checkpoint`.

## Results

`bench ensemble --processes 160 --compute-milliseconds 200 --checkpoint-bytes 1MB --seconds 32 --standby`, on 5 servers and 20 two-core
machines in 5 racks. Packets of the first server's rack were dropped. Each figure is the time lost in one run.

| Outage | Calls over TCP | Calls over datagrams, with faster reconnection |
|---|---|---|
| 0.5 s | 0.8 s, no restart | not run |
| 1.5 s | 2.4 s, no restart | 2.2 s, no restart |
| 3 s | 2.3 s | 2.6 s |
| 12 s | 3.4 s | not run |
| for good, at second 14, 15 and 17 | 4.6, 2.7 and 2.8 s | 3.2, 2.8 and 2.7 s |

The last standby starts after 1.1 to 1.3 s, and its open returns after 1.6 to 1.9 s. The rest is mostly the age of the checkpoint, which
was 1.7 s at second 14 and 0.7 s otherwise. In the run of 4.6 s, the steps after the recovery were also slower. The half second in the
open has not been profiled.

One run of 120 processes with 100 MB each (`--seconds 115 --fault-second 70`, server disks not capped) lost 35 s. The standbys started
after 1.3 s, had opened after 5.1 s and had caught up after 23.6 s; the oldest checkpoint was 21.8 s old. The four cycles after that took
7.9, 5.9, 2.8 and 4.3 s instead of 2.4 s. Their cause is not known; the flushes of the restored checkpoints are a guess. At this size,
detection is a small part of the loss.
