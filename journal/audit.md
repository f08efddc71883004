# An independent audit

## Problem

The simulator and the fault harness were written by people who knew the implementation, so they can share its blind
spots. `audit/` was written by a model that read only the seven promises, the README, `docs/` and `--help`. It read no
implementation file, and neither the harness nor its checker.

## Design

| Option | Decision |
|---|---|
| A general linearizability search | Rejected without measuring. Every tuple carries the position of its put, so each promise is a comparison of intervals. |
| The sequence numbers of the client as call positions | Rejected: they are under test. The recorder counts calls itself and keeps the counter in the checkpoint. |
| Checks of the history alone | Not enough: a mistake in the join could hide a violation. The bank, the pipeline and the bag also have end-to-end invariants. |
| Signals by pid on the host | Rejected. In a process namespace a reused pid cannot be another user's, and nothing outlives the run. |

A logical call takes effect between its first start and its first return in any incarnation. So a tuple is certainly
present from the first return of its put to the first start of its take. Empty results, order and stale reads are all
judged against those intervals, on one monotonic clock.

## Runs

All ran on a 32-core machine that others kept at a load average of 75 to 280, so the times are not benchmarks.

| Seed | Faults | Calls | Repeated executions | Lost workers | Fenced | Longest recovery | Violations |
|---|---|---|---|---|---|---|---|
| 1 | 13 | 73,865 | not counted | not counted | 2 | 10.9 s | none in the history; the limit below |
| 2 | 16 | 99,120 | 8,133 | 104 | 0 | 10.3 s | none |
| 3 | 16 | 108,411 | 9,880 | 107 | 4 | 10.4 s | none |

Negative control: all five disks were rolled back by 4 s together with their witnesses, which the guarantees exclude.
14 of the 20 history checks failed, with 132 lost puts, 6 tuples taken by two processes, and a failed bank check.

## Findings

No wrong answer and no lost tuple. Two statements in the docs were imprecise, and were corrected:

- `put((bytes(64 << 20), "x"))` succeeded, although strings were said to count toward the 64 MiB. Strings of up to 128
  bytes do not count. This failed the first version of the limits probe. It now requires both sides of that boundary,
  and that one byte in a `bytes` field is refused.
- After `job suspend` and an immediate `job resume`, a new incarnation found a checkpoint due within 0.3 s, with a replay
  budget of one hour. It happened in 1 of 4 worker starts after an immediate resume, and in 0 of 2 after a pause of 5 s.
  The cause is presumably a suspension signal that has not been withdrawn yet. It costs one checkpoint.

## Mistakes in the audit

- Corruption under a running server was never read in run 1: the default cache held everything. With a 1 MiB cache and
  reads of old tuples, the servers of run 2 logged 16 unreadable payloads, and no client got wrong bytes.
- Run 2 fenced nobody, presumably because the reconnected agent killed its replaced workers first. The agent is now
  paused until 3 s after the link returns.
- A job that hung raised a timeout before any verdict was printed, which is when the verdicts matter most.

## Review of two tests that changed after a failure

Neither failing version was committed, so only the results were reviewed.

- `job_continues_from_checkpoints_and_logs_after_the_cluster_moves` is as strict as the promise. It requires the exact
  restored values, totals that need the logs, an empty space and the same stores, after SIGKILL and without witnesses.
  The docs never promised that a checkpoint is not due, so its first version required too much. It does not suspend the
  job; the audit covers suspend, restart without witnesses and resume, but on the same addresses.
- `request_for_a_wrong_shard_is_refused_and_a_malformed_frame_closes_its_connection` is as strict as any documented
  promise: the exact reply, no payload, and a cluster that still serves. It is weaker than its name, because the fetch is
  not refused, and the reply has no entry for the one id that was requested.

The engine now refuses that fetch, and the test expects the refusal again.

## Repeat after the last fixes

A wheel of 75c3c2d passed every promise: 126,957 calls, 106 lost workers, and a longest recovery of 10.5 s. Later commits
move code within the router and change no behaviour.

## The promises added after 9409699

Again written from the docs and the changelog alone, at a load average of 20 to 440.

| Promise | Check | How it was shown to fail |
|---|---|---|
| Parked attempts lose no tuple, starve nobody, and are cancelled | 64 takers in the campaign; 4 probes | Mutated histories. A client wrapper that drops every tenth job failed all 4 probes. |
| `put_and_take_each`, and R17 | A ring in the campaign; 2 probes | Mutated histories. A wrapper that reverses results, or loses a replayed put, failed them. |
| Forwarding changes no result | A throttled server whose relays hang and die; lossy client links | A wrapper that repeats one put failed both probes. |
| Damage costs single replicas | Different logs of 3 servers at once; an old copy; one replica | 9409699 does not start after the first, and replaces the store in the second. The third fails without the damage. |
| A delayed `open` does not outlive its space | 24 clients, each held from another packet on; a worker of a deleted job | 9409699 created `deleted-4` again, and let the old worker put in the new space. |
| Chunks of interrupted puts | A probe, and the exact `chunk_count` after the campaign | A wrapper that leaks one chunk. |
| The disk quota | 200 producers, then a catch-up | 786f5a8, before the fix, used 110% of it. Later commits used 86 to 88%. |
| A blocked take survives the return of its leader | 24 takes with a deadline of 5 s | 9409699 and 786f5a8 raised `UnavailableError`. |

The history cannot show a tuple that a parked attempt withholds: an idle take starts before the put, so the interval of
certain presence is empty. That is why parking also has probes, which know every tuple.

| Commit | Seed | Calls | Repeated executions | Lost workers | Longest recovery | Verdicts that passed |
|---|---|---|---|---|---|---|
| 786f5a8, an early campaign only | 11 | 150,710 | 24,648 | 468 | 33.9 s | 25 of 26: too few attempts parked |
| 0912dcf | 13 | 231,949 | 26,640 | 508 | 15.0 s | 57 of 57 |
| 166cd2c | 14 | 220,870 | 25,818 | 472 | 12.2 s | 56 of 57: the stall below |
| b17cf79 | 14 | 231,721 | 27,786 | 478 | 17.1 s | 57 of 57 |

The verdicts of a run at db06dce were lost, because the audit was edited while it ran.

### Upgrade

`--upgrade-from` with wheels of 9409699 and 0912dcf: at the SIGKILL the cluster had 10,950 tuples, 216 chunks, 902 KB of
checkpoints and 76 snapshots. The new build kept every store, restored 79 old checkpoints and replayed 5,265 old calls.
All 26 verdicts on the 120,432 calls passed. So did an earlier run with db06dce.

### One stall of paused takers

[Children of a fork that hang](fork.md) continues this.

In the run at 166cd2c, `probe_paused_takers` failed: for 30 s after SIGCONT none of the 64 takers got a job, and all 100
jobs remained. No tuple was lost, and no client warned. The control log has the opens of the takers. Counting the tag in the
frames of the tuple log suggests that they made no attempt after the pause. They are threads of one forked process, so one
death or deadlock of that process would explain it, and so would lost hints. The kernel reported no OOM kill.

127 repetitions on that wheel did not stall: 58 alone, 33 after the preceding probe, and 36 of the whole group. The cause
is unknown, and the pass at b17cf79 is not a fix. The check is unchanged. A failure now also prints the exit code, threads
and sockets of the client, and the blocked templates, which separate those causes.

In the repetitions, resumed takers often warned "has waited 5s ... no leader with a majority is reachable" on a cluster
without a fault. The client seems to count its own pause as an outage.

### Mistakes

- Idle takers do not park by themselves: each needs a hint first. Jobs on one key left 1 to 3 of 64 parked, and a trickle
  over all shards about 12. A burst over all shards parks all of them. The workload was changed, not the threshold of 32.
- A restarted server leads nothing at first, which is presumably why pausing it once interrupted no put. The probes now
  wait for its leadership.

## Peer checkpoints, standbys and restores

The probes for these were again written from the requirements and the docs. Their author read the source only afterwards, to
diagnose and fix what they found. Load average 100 to 400.

| Schedule | Seed | Calls | Lost workers | Promoted standbys | Longest recovery | Violations |
|---|---|---|---|---|---|---|
| Upgrade from 0.1.0 | 2 | 93,227 | 165 | | 11.2 s | none |
| Default | 1, 3, 4 | 198,824; 257,796; 288,626 | 482; 526; 563 | | 14.2; 18.6; 11.8 s | none |
| `--standby` | 2, 4 | 226,261; 251,770 | 663; 755 | 362; 461 | 9.5; 9.3 s | none |
| Upgrade, default and `--standby` at 6177c84, with every probe | 5 | 90,154; 246,316; 236,407 | 163; 564; 786 | 502 | 13.2; 13.4; 9.6 s | none |

The fault schedules found nothing. Directed probes found two wrong answers and a stall [after a restore](restored-backups.md),
and that a client stayed connected to a paused server whose successor was serving. The wrong answers needed a worker whose calls do
not depend on its results; in the workloads, the call hash would have hidden them behind a `Divergence`.

Tried once under `gfortran -Ofast`: `stop` restarts the worker, a partial line survives, `0.0` matches no subnormal, and a
`transfer` with a nested allocatable array is refused. One with only an allocatable scalar and a `character(:)` is still accepted.

## Changed programs, branches and aging

The promises of release 0.2.0 were listed from the docs and the expected results of the known faults, before any source was read.
The audit gained five groups of probes, a third campaign, and a verdict on panics in any log. The campaign adds three coupled models
that use every collective and checkpoint 2 MB in each third step, as bytes, variables or a file. It has standbys and a retention limit of
16 MiB, and its faults are repeated kills of one process, resumes without checkpoints, and a lossy machine. All runs used the dev
profile, with its assertions, at a load average of 130 to 290.

| Schedule at 57ec5b7 | Seed | Faults | Calls | Lost workers | Promoted standbys | Longest recovery | Violations |
|---|---|---|---|---|---|---|---|
| Default | 1 | 22 | 220,217 | 551 | | 12.4 s | none |
| Models | 2 | 14 | 200,664 | 826 | 151 | 10.9 s | none |
| Upgrade from 7501a6a | 3 | 5 | 100,071 | 172 | | 12.7 s | none |
| `--standby` | 4 | 13 | 175,830 | 824 | 507 | 12.2 s | none |

Workers left a machine that lost 60%, 25% or all large packets after 7.0, 8.5 and 12.8 s, and no byte moved. A server that had
100 MiB and missed 10 MiB, among 300 MiB of garbage, copied 15.9 MiB.

### Findings

Again the schedules found nothing, and directed variants of the known faults did. Each has a probe, except the last.

| Variant | Result at 57ec5b7 |
|---|---|
| After a resume, only a second handle of a worker diverges. | The hold had ended, other ranks had committed calls of the new program, and neither version resumed. |
| The new program raises between `open` and its first call, and its log is empty. | The same: a process counted as checked when it opened. |
| A worker does its set-up under another name, which it finishes. The job is branched. | The branch had forgotten the name and repeated the set-up, with exit code 0. |
| A model empties its restart directory before each write, and a replay restores there. | The lock file was gone, so the live worker committed the older state without an error. |
| One rank passes another group size to `allreduce`, or mixes it with `broadcast` or `gather`. | The corrected program diverges. The docs admitted this only for the mixed calls. |

The first four are fixed, and their probes pass. The last remains, and the docs now state it. The fix of the hold has a cost: a worker
that opens a new handle before its replay ends stalled its job for 65 s at each resume. That timeout was then halved.

Tried without a finding: a worker whose agent directory is hidden or read-only; Fortran bounds of allocatable, pointer, component and dummy arrays; a forked child that checkpoints
beside its parent; a branch that is killed, run twice, or raced by a take, a resume or a restart of every server; accepted divergences
in each collective and across the chunk threshold; the loss of a machine during the hold; and a branch of a job of 7501a6a with a
broadcast in flight.

### Repeat after the last fixes

| Schedule at ae4193a | Seed | Faults | Calls | Lost workers | Promoted standbys | Longest recovery | Violations |
|---|---|---|---|---|---|---|---|
| Default | 21 | 22 | 225,409 | 537 | | 11.3 s | none |
| Models | 22 | 14 | 215,704 | 725 | 58 | 16.1 s | none |
| Upgrade from 7501a6a | 23 | 5 | 94,635 | 173 | | 9.8 s | none |
| `--standby` | 24 | 13 | 179,014 | 730 | 432 | 10.3 s | none |

No log had a panic. Every probe passed except `probe_forwarding`, which stops one of three servers for 60 of every 65 ms. That server kept
its leaderships for the 30 s of the probe, in 5 of 5 runs. No result was wrong. 7501a6a evicted it in 4 s, and so did ae4193a with three
agents instead of one. With one agent, 5 of the 9 links have that server at one end, so it set the median with which it was compared.
57ec5b7 had passed this probe once, and failed it when it was run again.

The byte counts also show that the probe passes through the eviction, even at 7501a6a. So it does not show that any call was forwarded.

e473b2a compares a server with the median server instead, and evicts it in about 3 s. On that commit the network probes, the lossy machine and
the default, model and standby schedules (seeds 31, 32 and 34) passed: 624,180 calls, 49 faults, 2,248 lost workers, and a longest
recovery of 14.5 s. The upgrade and the other probes were not repeated.

### The survivor that was a standby

The last audit of 7501a6a reported a restarted survivor. That was an error of the recorder, which wrote "start" and "standby" as two
records: a standby that was killed between them looked like an ordinary worker. The flag is now in the start record. The check itself
is unchanged, and a test shows that it still reports an ordinary worker that never opens, and a standby that is promoted or finishes.

### Mistakes

- The model of the cooperative stops put a tuple right after its checkpoint, and did not repeat that put after a restore. The
  `Divergence` was right.
- `probe_partial_exchange` failed once because none of its three exchanges was left partial; every result was right. It gives the client
  0.2 s to commit its take, at a load average of 190. The probe is unchanged.
- `probe_job_events` required more than 0 seconds lost, but a recovery was rounded to 0.0. Its program now starts after 1 s, and the probe
  requires that second.

## The promises added after 9b88d96

Again from the docs and the changelog, with a dev build, at a load average of 50 to 170. The new probes are `groups.py`, `holds.py`,
`replays.py` and two in `restores.py`.

| Finding | Commit | Now |
|---|---|---|
| One replay drifted, saved a peer checkpoint, and then diverged. Every correct successor restored that state, so the job failed. | b908161 | Fixed: a failed replay voids its copies. |
| No hold began if every worker was lost while the servers stayed up. Three ranks committed calls of a changed program while the fourth diverged. | b908161 | Fixed. |
| A held job on new machines did not fail within 90 s, because it waited for the old agents. | b908161 | Fixed, first without standbys and then with them. |
| A member that was stopped before it had logged the abort of a collective diverged under every correction. 1 of about 50 random mismatches diverged too, presumably for that reason. | e05ff71 | Fixed: no member reports a mismatch until all have logged it. |
| With the default `--max-failures`, a mismatched job was restarted forever. Its test had been given `--max-failures 1`. | e05ff71 | Fixed. |
| The hold ended after 30 s while a further handle was in the middle of its log. | e05ff71 | Fixed. |
| A wrong rank or size in a formed group fails only that member, and the others must keep their call. | b908161 | The docs state it. |
| A held replay saves no peer checkpoint, and a job of one process is held after each crash. | de86805 | The docs state it. The probes of replays got a second process, without which they tested nothing. |
| The newest job event has a provisional time until the next tick of the control leader. If all servers die before that, it gets the time of their restart. | de86805 | **Open.** `probe_job_events` failed in 3 of 14 runs, and is unchanged. |

No finding came from groups of several jobs and launches, `declare-lost` with four kinds of old copy, suspensions of idle and cooperative
workers, or `finish` during a replacement.

### The whole audit at 4709eda

| Schedule | Seed | Faults | Calls | Lost workers | Promoted standbys | Longest recovery | Violations |
|---|---|---|---|---|---|---|---|
| Default | 51 | 22 | 247,442 | 558 | | 12.7 s | none |
| `--standby` | 51 | 13 | 180,942 | 804 | 481 | 13.6 s | none |
| Models | 51 | 14 | 252,936 | 828 | 144 | 10.4 s | none |
| Upgrade from 0.1.0 | 52 | 5 | 105,816 | 164 | | 12.6 s | none |

No log had a panic. 103 of the 106 probes passed, and none saw a wrong answer or a lost tuple:

- `probe_job_events` failed on the open finding above.
- `probe_second_crash` failed twice through its own faults. Its timer killed a worker between the arguments of `print`, and a restarted
  worker printed its `FencedError` before it was killed. It now writes each line at once, compares the same restores, and allows only that error.
- `probe_partial_exchange` left none of its three exchanges partial, as in an earlier run. In 6 further runs, 10 of 18 exchanges
  were. It now makes nine exchanges, with the same assertions.
