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

It found [numbers that overflowed](bugs/numbers-of-clients-overflow.md).
