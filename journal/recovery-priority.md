# Priority for recoveries, and the start of a replacement

## Problem

6,400 workers that lose a rack at 95,000 calls/s on 32 cores took 44 to 48 s. Linux shares a core equally among sessions, so a start that
needs 25 ms gets the 3 ms a second that each survivor gets. The target was 12 s, and 3 s with hot standbys. **Both are missed.**

## Options

| Option | Judgement |
|---|---|
| Make the machine unsaturated | Not reached; see [cold-calls.md](cold-calls.md). |
| Lower each worker at its frontier | Linux permits one unprivileged change of an autogroup in 100 ms, and the job would lose to other tenants for good. |
| One session for all workers of an agent, with survivors at a high nice value | It needs no privilege, but a replacement gets only the share of its agent: 22 ms a second. Not built. |
| Negative nice values for threads | Threads and children inherit them, so ending them needs a walk that races with the program. |
| Raise the autogroup of a replacement for a limited time (chosen) | One write covers the session, and nothing is inherited. It needs root, and has no effect in a cgroup of the CPU controller. |

The weight is that of 28 sessions, for 5 s. With 2 s, the replacements that waited for a server fell back before they were done. Only standbys and
assigned spares get it, so spare slots bound their number. The agent has the same weight all the time, so no replacement delays a heartbeat.
On a machine with a core for each worker, none of this changes anything.

## A collapse

The first three runs never ended, and a run of half the size showed shims on 12 cores beside thousands of waiting syncs. When an agent is 400 ms late, its shims send heartbeats, and each scanned all of `/proc` once a second for
stopped descendants. That made more agents late. After a kill of the agents, 3,200 shims held the machine for minutes. A shim now reads only
its own tree.

**The feedback remains without the privilege.** In one such run the start of the job made the agents late, and the threads of their shims
exhausted the 32,768 process ids. So the gain of the priority by itself is unmeasured: that run never started its load. A shim could
leave a runnable agent alone, but a starved machine would then get hot standbys; that was not tried.

## The start of a replacement

It takes 25 ms on an idle machine: 5 for page faults, 5 for cryptography, and the rest is flat. A trace of its messages showed more than the profile.

- Each of its 280 fences asked a server for its uptime, and looked up all earlier fences. It now asks each server once. Not timed alone.
- One in twenty sent its first route query to the dead server, and ended 0.25 s after the others. That query is now hedged after 25 ms.
- In the benchmark, the shims of the lost rack ran on, and could send heartbeats until their starved workers had handled SIGSTOP. They are now stopped too.

## Results

Seconds from the fault, as median and maximum of the 320 replacements. Each row is one run on 32 cores, with the fault 8 s after a warm-up of 24 s.
All verified, and no survivor was restarted. The benchmark of 0.7.0 had no output sync; with it, 800 agents sync the disk of the servers.

| Variant | Calls `open` | `open` returns | Recovered | Run-queue delay |
|---|---|---|---|---|
| Default, fixed rounds | 11.8, 14.1 | 13.7, 15.4 | 15.0, 15.9 | 1.1, 3.2 |
| Default | 11.6, 12.7 | 13.9, 15.2 | 14.7, 15.6 | 1.3, 3.3 |
| No output sync, fixed rounds | 11.3, 11.5 | 12.7, 13.8 | 13.7, 14.4 | 0.7, 1.2 |
| No output sync | 10.3, 10.8 | 12.6, 13.3 | 13.2, 14.1 | 0.8, 1.2 |
| `--standby`, no output sync, fixed rounds | 2.2, 2.9 | 4.3, 5.2 | 5.7, 6.2 | 0.8, 1.4 |
| `--standby` | 2.0, 3.0 | 3.7, 5.1 | 5.5, 6.4 | 0.8, 1.7 |

The means over the whole interval were 90,000 to 94,000 calls/s without standbys, and 84,000 in the first row with them. Those omit the killed workers
before the fault. In the last row, calls stood still for 27 s before the fault, while servers reported hung disks. Three further runs, on a host that
withheld 5 to 10 cores, are discarded: two did not end within 125 s, and the one with standbys took 51 s.

Most of what remains is the wait for the servers, whose 14 cores have no idle time during the burst: about 7,700 handshakes and 90,000 fences. Next to try:
fence only the chunk and checkpoint shards that a process has used, and let a cold standby's shim open its connections during the lease.

| Unsaturated, one run each | Calls `open` | `open` returns | Recovered |
|---|---|---|---|
| 1,600 workers, 20 servers, 12,000 calls/s of heavy-tailed tuples | 10.8 | 11.1 | 11.1 |
| 8 workers with `--use-processor` and steps of 200 ms, debug build | 10.7 | 10.8 | 12.2, with 1.2 of replay |

Neither shows a gap beyond the lease and the replay. Heavy-tailed tuples with 6,400 workers at 15,000 calls/s ran only on the contended host, and did not end.

## Alternated with 0.7.0

With the fault at second 15, three runs took 14.0, 12.7 and 13.2 s, against 53.7, 54.3 and 46.3. [Performance](../docs/reference/performance.md#recovery-on-one-machine) has the rest.
The longest call of a survivor and the p99 are worse in every run, and that was not investigated. Two changes could explain it: the benchmark now has the output sync, and the priority takes
processor time from the survivors. The next measurement should turn each off by itself.
