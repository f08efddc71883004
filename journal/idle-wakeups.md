# What a saturated machine spends beside the calls

This continues [recovery-burst.md](recovery-burst.md), with its command: 6,400 workers, 800 agents and 20 servers on 32 cores, as root, at 95,000 calls/s. Release 0.1.0 has a p99 of 1.1 to 1.5 s there, and later releases
16 to 26 s.

## Where the time goes

`perf` sampled all cores at 99 Hz, in one run of each release build on a quiet host. Servers have 14 cores, and everything else shares 18. The figures are cores in the 15 s before the fault.

| | 0.1.0 | 0.11.0 |
|---|---|---|
| Workers | 16.6 | 15.2 |
| Agents: main thread; checkpoint store; sync; directory | 0.26; 0; 0; 0 | 1.21; 0.69; 0.20; 0.14 |
| Shims | 0 | 0.45 |
| Idle, of the 18 | 0.5 to 1.1 | 0 |
| Servers | 11.8 | 11.9 |
| Calls/s, thousands; processor time of one in its worker, µs | 95; 175 | 110; 135 |
| Share of the time for which a worker waits for a core, median | 4% | 53% |
| Latency: median; p99, s | 0.04; 1.2 | 1.0; 15.6 |
| Longest call of a survivor, s | 1.3, at the election | 4.3, and over 1.6 in every second |

The limit is the two wakeups of a paced call, about 90 µs with a UDP echo, or 8.6 cores. Of the 15.2 cores of the workers, the kernel has 6.1, the session 1.6, tokio 1.2, libc and the allocator 2.0, and no function more than 0.4.

**The offered rate is within 5% of what 0.1.0 carries, and supervision has since taken 13% of the cores.** The handshakes at the start leave each worker 5 to 10 s behind, in both releases. A worker that is behind skips its timer, and so
is cheaper. 0.1.0 has caught up before the warm-up ends. 0.11.0 never has, because its workers do not fit once they are paced. With 180 runnable workers on each core, one that runs for 10 ms then waits for 2 s.
