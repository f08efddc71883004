# Past figures: deep servers

These are runs of 0.1.0 and of early builds of 0.2.0. [Performance](../docs/reference/performance.md) has the current figures.

`tuplelog bench depth --tuples COUNT --disk-quota 24GB --seconds 5` on one idle virtual machine with 32 AMD EPYC cores. Its one disk writes
1.1 GB/s and is mounted with `discard`. One server holds 6 tuple shards, with one replica each. The tuples that fill it have about 35 bytes, so it has
the target number of tuples, but not its bytes or files. Each column is one verified run. Only the third has the present limit on how far the cleaner runs ahead of file removals.

| Tuples | 5 million | 16 million | 50 million | 50 million, `--threads 5` | 150 million, 48 GB |
|---|---|---|---|---|---|
| Small calls per second, empty and full | 125,000; 131,000 | 148,000; 129,000 | 144,000; 124,000 | 76,000; 63,000 | 142,000; 132,000 |
| Their p99, ms | 5.1; 4.0 | 3.7; 4.6 | 4.0; 4.6 | 6.8; 8.3 | 4.4; 3.8 |
| 16 KiB puts of 256 processes, 1 in 4 long-lived, MB/s | 456 | 465 | 514 | 304 | 376 |
| The same in the worst 20 s | 256 | 265 | 392 | 258 | 67 |
| Live at the end of the puts, GB | 4.7 | 5.2 | 12.0 | 10.0 | 10.8 |
| Write amplification | 1.16 | 1.27 | 1.41 | 1.37 | 1.72 |
| Longest call among the puts | 60 ms | 75 ms | 1.3 s | 92 ms | 8.2 s |
| First use of a shape, s | 0.18 | 0.23 | 1.0 | 3.0 | 3.2 |
| First use of a new tag, ms | 6.5 | 1.5 | 1.8 | 1.5 | 2.0 |
| p99 of a bystander meanwhile, ms | 9 | 10 | 15 | 65 | 15 |
| `read_all` of 800,000 tuples, s | 0.53 | 0.45 | 0.48 | 0.51 | 0.48 |
| Longest call of a bystander meanwhile, ms | 18 | 33 | 12 | 84 | 18 |
| Restart after SIGKILL until calls are served, s | 2.0 | 3.5 | 5.8 | 9.5 | 19.8 |
| Memory of the server, GB | 3.2 | 3.6 | 7.6 | 6.2 | 18.6 |

The puts run as fast as they can, and start at about 700 MB/s. Only the third column ran until half of the quota was live; `--max-put-seconds` ended the others.
The long calls are puts that [wait for space](../docs/internals/flow-control.md#admission) when the disk first fills. With `--threads 5` all shards share one engine.
