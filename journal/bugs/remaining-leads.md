# The remaining leads of the first independent tests

A model compared the bugs and leads of 0.2.0 with this journal and the README. Three leads without an entry were bugs:
[a lagging follower](copy-fails-beside-lagging-replica.md), [equal server names](equal-server-names-block-initialization.md) and
[refused server arguments](local-start-keeps-refused-arguments.md). These changed no code:

| Lead | Method | Result |
|---|---|---|
| A member outside a job hangs if it reopens just after an aborted collective. | 150 groups of 2 to 5 members, on three servers | Every corrected collective completed. |
| A server that is too small for a replica repeats its copy. | A quota of 256 MiB beside a shard of 360 MiB, for 2 minutes | That shard was not placed on it. |
| A holder sends more than it has announced. | Reading | The download refuses a piece beyond its buffer. |
| A dropped future of `checkpoint_file` does not fail the handle. | Reading | That holds while it reads the file, before the checkpoint has started. The previous unflushed checkpoint may be gone, which costs only replay time. |
| A panic while a snapshot is decoded stops a starting server. | Reading | It does, like any undecodable snapshot. No input is known to cause such a panic. |
| Server memory still rose after a soak of 10 minutes. | Not run again | An earlier soak of 30 minutes [was flat](../figures-separate-machines.md#soak). |
| Direct I/O may need blocks of over 4 KiB. | Not tested | |

The same model ran the 178 scripts of those tests on 0.5.0. 168 passed, and two showed known issues: `partial_restore_cannot_be_confirmed` and
`rebooted_majority_blocks`. Eight no longer reached their triggers, and passed once their setups were adapted. Six of those copies still show their bugs at 9b88d96. The two
that restore a founder could not be set up there.
