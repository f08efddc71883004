# A handle wrote after a restore that had lost its last call

**Found by** a model that tested the core, and did not write it. The lost `spawn` was known before.

**How it showed.** All servers were restored from one backup while a program ran on. Its next write was accepted, so a tuple was taken
twice and the next recovery diverged, or a job finished without a child. There were four ways:

| The backup lacked | Why the check missed it |
|---|---|
| The outcome of a take that was blocked during the backup | It compared only sequence numbers, and a waiter already has one |
| A call that the handle had replayed | Only live calls were recorded |
| A `spawn` | Only calls on tuple shards were recorded |
| Anything, after a loss of power | The check began when the last connection ended, and an idle one stayed half-open |

**Cause.** The check inferred a restore from disconnects, and remembered too little of the last call.

**Fix.** A write, which now includes a promotion, goes only to a verified connection. A new connection is verified when an old one still
answers, because that server has run all the time. Otherwise every shard that acknowledged a part of the last call must show that part:
its sequence number, its determinants and the incarnation. A gathered log counts as acknowledged, and so do a `spawn` and the chunks of a put.

**Rejected.** A check after each reconnect misses a server to which the handle had never connected. Asking the shards for every new
connection would make a put to a healthy shard wait for an unrelated one.

**Cost.** One more round trip before the first write on each connection; not measured.

**What remains.** After the loss of *every* connection, [a write still waits](write-waits-for-restore-check.md) for the shards of the last call. The handle cannot tell that from a restore,
unless servers identify their run. [Copies of different ages](copies-of-different-ages.md) are noticed only on those shards. A handle without any call is not checked, because it must work
without the control shard.

**Tests.** `crates/tuplelog-session/tests/scripted/rollback.rs`.
