# Flushes by a write budget

## The problem

A checkpoint was flushed after one replay budget, times the bytes that it writes for each that it trims. For 100 MB at 256 KB/s of takes, that is every 75 s, or 1.5 GB/s for each of 20 servers. Those flushes bought nothing:
a replay of 75 s misses the deadline too, and only the loss of a worker with both holders needs it.

## The design

A flush is due once it trims four times what it writes, or at `max_flush_age`. That rule alone would have broken recoveries that met the deadline:

| Worker, at 256 KB/s | Flushed every | Replay without holders | With only the write budget |
|---|---|---|---|
| 10 MB, always computing | 30 s | 30 s | 140 s |
| 100 MB, computing a quarter of the time | 75 to 100 s | 25 s | 68 s |
| 100 MB, always computing | 75 to 100 s | misses the deadline | 270 s |
| 100 MB, only waiting | 75 to 100 s | 1 s | 1 s |

So the old time still applies while it makes the difference: if the replay from the durable checkpoint is between half of what the deadline allows and all of it, or if even the elapsed time is within that, since other threads
may compute during calls. Only the last two rows save writes. The first version compared the *planned* age with the limit. That age shrinks as the log grows, so it flushed at 185 s, for nothing.

With the default age, the write budget itself never decides: a worker that trims 400 MB in 270 s already flushes for the deadline. It matters with a higher age.

**A lost holder** makes the flush due, but no earlier than one replay budget after the last. The agent cannot tell a dead holder from one that is briefly silent or full, and an overloaded cluster would otherwise flush in every period.
That flush yields to calls. It does not fix [the loss of both holders with the worker](bugs/lost-holders-restore-older-checkpoint.md), which leaves no time for one; the durable checkpoint is then up to 5 minutes old.

## Result

Three workers with 100 MB and the brief's share of heavy-tailed traffic, for 600 s, and then the loss of a rack. One run each, at the same time:

| | 0.7.0 | Now |
|---|---|---|
| Bytes that the chunk logs wrote for each byte that was put | 17.9 | 6.1, or 0.34 times |
| Flushes of each worker | 8 | 2 |
| Recovery, verified | 10.8 s | 10.9 s |

The run holds 2 of the 2.2 flushes that 600 s have on average, so a long one would reach about 0.37.
