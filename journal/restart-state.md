# What a model restarts from

**Problem.** Eleven independent tests made a model restart from other files than those of its checkpoint, mostly with exit code 0. The invariant is that
a restart finds the bytes of a checkpoint or of the first start, or is refused. Options without figures were rejected by reasoning.

## The initial state

`exec` saves it as a checkpoint. The library cannot: its restore must return false, so that the program repeats its set-up calls.

| Option | Verdict |
|---|---|
| A checkpoint with a flag | A worker of 0.9.0 would take it for an ordinary one. Several streams may not save one, and the open does not read a large tree, so `restored_checkpoint` could not hide it. |
| A digest, and a refusal if it differs | It would refuse the documented program, which writes its path and reads it only after true. |
| A copy beside the path (built) | No format and no server. Whoever can see the files of a crash can see the copy, so local disks need no more. |

The copy is one file in the stored form of a tree, so one `fsync` makes it durable. It also records a missing path, because a model may start warm if it finds any file.
It is deleted at the first checkpoint call that finds a durable checkpoint. After a `finish` it stays until the worker exits with 0, because any other end restarts that.
A machine that is lost between that exit and its report still restarts the worker from its final files. A cancelled job leaves its copy.

What differs from the copy is displaced and never deleted, because a user may have corrected the initial state before a resume.

## Links

| Option for a target outside the tree | Verdict |
|---|---|
| Store its contents | Inputs have terabytes, and a link is how a user keeps them out. |
| Store its length and time | Copies on local disks have other times, and users touch files to avoid a purge. The job could never be restored. |
| Store a digest | Each restore would read the whole input. |
| Length and time between two checkpoints of an incarnation, and 16 samples of 64 KiB at a restore (built) | The first is exact, and shows the mistake in the first cycle. The second covers a crash before that. |

The samples are hashed into the mode of the link, which no release applies. A new format would have failed a worker that moves to an agent of 0.9.0 during an
upgrade. 16 bits name the canonical target, so that a link that now leads elsewhere is not compared, and 15 its contents.

A linked directory may hold millions of inputs, and gain more. So the lengths and times of its first 256 entries are compared between two checkpoints, which shows
a model that rewrites its state there in the first cycle. A new file there, or a write that a crash follows before any checkpoint, is still not noticed.
