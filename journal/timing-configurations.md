# Durations in validated configurations

**Problem.** `crates/*/src` had 253 `const X: Duration`, 238 of them with a literal value. Five were named `CHECK_INTERVAL` and three `HEARTBEAT_TIMEOUT`. That one must
exceed another was at best a comment, often in another crate: `MAX_RENEWAL_GAP` added `125 + 200 + 500` ms, the values of three constants that it could not see.

**Decision.** Eight constant structs, defined by the macro `define_timing`, which also asserts their relations at compile time.

| Option | Assessment |
|---|---|
| A configuration that is passed at run time | Not built. No user sets these values, and each would add a parameter to the state machines and a way for two nodes to disagree. |
| One struct in each crate | Not built. The relations that matter cross crates: a lease is renewed by the client, relayed by a server and judged by the control leader. |
| Plain structs with a `const fn validate` | Not built. The operators of `Duration` are not `const`, so each field would be written three times, with `as_micros` around every comparison. |
| A macro over expressions in microseconds, in the protocol crate | Chosen. The cost is that a changed value recompiles every crate. |

| When the change was made | Before | After |
|---|---|---|
| `const X: Duration` | 253 | 18 |
| Those constants and the new fields together | 253 | 174 |
| Of these, independent values: a literal, and not an expression of others | 238 | 126 |
| Relations that the compiler checks | 2 | 58 |

Two of the new fields were Raft tick counts and one was the bound of a range, so they are not in the first column. Neither column counts about 55 durations in the
run-time configurations of the router, the agent, the datagram path and the planner, or 23 periods that replication counts in ticks.

The effective value of every replaced constant was compared with that of its field. Four changed, all polls outside of fault handling: the lock of the digest cache (5 to 10 ms),
the start of a local cluster (20 to 10 ms), the wait of `tuple` for a space (100 to 50 ms), and a failed accept of the metrics endpoint (100 to 20 ms). Many of the
derivations were found afterwards, for values that had been chosen separately; no measurement shows that the factor stays right if its base changes.

## The parsers of `/proc`

`procfs` now reads `stat`, `environ`, `schedstat`, `children` and descriptors. Three parsers remain, since the library would refuse valid input: its `maps` fails on a path that is not UTF-8, which
affects two, and its `sysvipc/shm` fails on a user id above 65,535. The child of a fork copies its `stat` without parsing it, because it may not allocate.
