# What a model restarts from

**Problem.** Eleven independent tests made a model restart from other files than those of its checkpoint, mostly with exit code 0. The invariant is that
a restart finds the bytes of a checkpoint or of the first start, or is refused. Options without figures were rejected by reasoning.

## The initial state

`exec` saves it as a checkpoint. The library cannot: its restore must return false, so that the program repeats its set-up calls.

| Option | Verdict |
|---|---|
| A checkpoint with a flag | A worker of 0.9.0 would take it for an ordinary one. Several streams may not save one, and the open does not read a large tree, so `restored_checkpoint` could not hide it. |
| A copy beside the path, which a successor brings back (built, then removed) | It took every change for a write of the crashed incarnation, and so [removed delivered and corrected files](bugs/restore-undoes-writes-of-others.md). |
| A digest, and a refusal of every difference | It would refuse the documented program, which starts without files, writes its path, and reads it only after true. One early crash would fail its job. |
| A digest, and a refusal if initial files have changed (built) | No format and no server. Whoever can see the files of a crash can see the digest, so local disks need no more. |

So a restore without a checkpoint never changes its path. Three histories leave the same files and the same log, if the path was empty at the first start:

| Who wrote the files | Does the successor read them? | Right action |
|---|---|---|
| The crashed incarnation | No | Any but a refusal |
| Another process, before a tuple that this one had yet to take | Yes | Keep them |
| The crashed incarnation | Yes, because the model starts warm if it finds any file | Remove them |

Release 0.9.0 is right in the first two, and its manual forbids the third. So the files stay, with a warning, and the third is a known issue. A refusal would end it at the
price of the other two. To tell the first from the others, the library would have to see the reads of the model.

inotify does show them. In a prototype, the first event on an old file was a write for a cold start, and a read for a warm one. But it was a read too for the second history, and for a
cold start that first makes a backup. An event has no process id either, so the refusal would still hit right programs.

The record of the digest is deleted at the first checkpoint call that finds a durable checkpoint, or with the lock files of its directory. After a `finish` it stays until the worker
exits with 0, because any other end restarts that. It [stays for ever](bugs/initial-record-lost.md) if the worker has changed its initial files without a
checkpoint. A cancelled job leaves its record too: the command that cancels it may run on a machine that lacks the file system.

## Links

| Option for a target outside the tree | Verdict |
|---|---|
| Store its contents | Inputs have terabytes, and a link is how a user keeps them out. |
| Store its length and time | Copies on local disks have other times, and users touch files to avoid a purge. The job could never be restored. |
| Store a digest | Each restore would read the whole input. |
| Length and time between two checkpoints of an incarnation, and 16 samples of 64 KiB at a restore (built) | The first is exact, and shows the mistake in the first cycle. The second covers a crash before that. |

That comparison of times [refused correct scripts](bugs/exec-checks-refuse-right-scripts.md), so a checkpoint now compares samples too, also below a linked directory.

The samples are hashed into the mode of the link, which no release applies. A new format would have failed a worker that moves to an agent of 0.9.0 during an
upgrade. 16 bits name the canonical target, so that a link that now leads elsewhere is not compared, and 15 its contents.

Small targets are [read completely](bugs/write-between-samples.md).

A linked directory may hold millions of inputs, and gain more. So the lengths and samples of its first 256 entries are compared between two checkpoints, which shows
a model that rewrites its state there in the first cycle. A restore [compares them too](bugs/write-below-linked-directory.md).
