# The pages of the manual contradicted each other

**Found by** a model that listed every promise of 0.2.0, and did not write the manual. It counted 17 contradictions.

**Cause.** A promise and its exception stood on different pages, and the exception was added later.

**Fix.** Where the code could keep the stronger promise, it was changed: load never replaces a worker, a recovery uses the newest
checkpoint, and the take of a killed process is withdrawn. Each has its own entry here. The others were exceptions that no code can remove,
and now stand beside their promise:

| Promise | Exception |
|---|---|
| Calls continue without the control shard. | Nothing is trimmed then, so a process waits at its retention limit. |
| No safety promise depends on a timeout. | The check of a changed program does, since only the program knows whether it will make another call. |
| A request fails after 20 s. | A command that has stopped a process goes on waiting for the shards, because its effect has begun. |
| Every connection has TLS. | The metrics endpoint has none. |
| An error is either an invalid argument or fatal. | Python has two further classes. |
