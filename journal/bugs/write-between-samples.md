# A restore missed a write through a link that lay between the samples

**Found by** a model that tested [links in restart directories](../restart-state.md#links), and did not write them.

**How it showed.** A model updated a small part of a linked file in place. After a crash it restarted from the later file, with exit code 0, however many checkpoints it had saved.

**Cause.** The fingerprint had 16 samples, which cover a file of 1 MiB, or of 64 KiB below a linked directory.

**Fix, in part.** It covers all bytes while the targets of a tree have at most 64 MiB. A checkpoint of `--marker` uses only the complete hashes that it already has, because its model is running.

Such a fingerprint has one bit of its path hash inverted. A release up to 0.12.0 then compares nothing, and refuses no right program during an upgrade.

**Failed attempt.** The limit was 1 GiB for a file that had got a new time between two checkpoints. A model that tested it, and did not write it, touched an input of 1000 MiB in each cycle of 0.3 s.
`--marker` then saved no set, because each changed during that read, and every other checkpoint took 0.6 to 1.1 s instead of 0.02 s.

**Rejected.**

- Refusing the next checkpoint too. That would crash a program that is right without a crash, and its successor could restore a checkpoint that has only samples.
- Storing the time of a modified file that is too large to read. A script that copies or touches its input at each start would be refused.

**What remains.** Targets over 64 MiB, and a small one that was written before a checkpoint of `--marker` too. No cheap fix exists: a `touch` must pass, and only the written bytes tell a write from it.
Any unread byte may be that one, so the client would have to read every input before its first change. `test_restore_notices_a_write_between_the_samples_of_a_link` is expected to fail.

**Cost.** Each incarnation reads up to 64 MiB of its linked inputs once, and each new version again.
An accidental equality of the path hash, which can refuse a right restore, has one chance in 32,768 instead of 65,536.

**Test.** `test_restore_refuses_a_write_between_the_samples_but_no_touch`.
