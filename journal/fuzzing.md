# Fuzzing

**Problem.** The simulator runs right clients among faults. Nothing had sent a server what no right client sends, and a reviewer could only trace a few
such inputs by hand.

| Option | Judgement |
|---|---|
| `cargo fuzz` | Coverage would guide it, but it needs a nightly compiler and a second build of the workspace. |
| `arbitrary` or `proptest` strategies | Each of some 200 types would need a derive or a strategy, and a new field would be missed until it got one. |
| *Chosen:* a `Deserializer` that draws random values | The wire fixture already had one for samples. It covers every type and each new variant, and a seed repeats a run. |

Numbers come from 0 to 4, so that requests name what exists, or from the limits of their type. A request that the server accepts joins a corpus. A mutation
replaces one LEB128 number in its encoding, which usually leaves it valid, and so reaches fields behind a validation that random values rarely pass.

| Input | Long run | Finds |
|---|---|---|
| Requests to a server with one replica of each shard | 20,000 seeds of 1,500 steps after the fixes | [Numbers that overflowed](bugs/numbers-of-clients-overflow.md) |
| The snapshots after 8,000 of those | 100 mutations of each below 64 KiB | No abort or hang |
| Messages, tuples and keys | 300,000 seeds | None |
| Job files, arguments, and values to print or export | 1,000,000 seeds | None |

The first version reached little: most of its corpus was reads, and most runs deleted their space early. The corpus now keeps four requests of each variant, and the
job is protected for most of a run. In 600 seeds, `PollReports` and `PollDirective` still succeeded under five times.

It does not reach the threads and sockets of a server, the space guard, forwarding, requests that only servers may send, or what a client or an agent does with a valid but
wrong reply. Log records and the envelopes of datagrams have older tests of their own with damaged inputs.
