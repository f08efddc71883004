# A connection from each stream to its shim

## Problem

A worker and its shim spoke through files and guesses. A record of the last open told the shim whether exit code 0 was
plausible. Marker files told it whether a C program had called `exit`. A 2 s window decided whether a failed orphan was
the program. A standby asked for its end by extending a file, and announced its promotion by a sentence in its output.
Each was added for one bug, and three known issues remained: a pipeline or `&` hid a failure, and a script ran its next
stage after `suspend`. Streams add two needs: one stream's failure must end all, and a child that inherits the
environment must not fence its parent.

## Options

| Question | Option | Verdict |
|---|---|---|
| Transport | An inherited descriptor | Python's `subprocess` closes it by default, and MPI launchers need not keep it. |
| | The agent's socket | The connections would end with the agent, which workers outlive. |
| | An abstract socket | No file to delete, but a container with its own network cannot reach it even with the bind mount that the manual asks for. |
| | A socket file of the shim (chosen) | Needs the agent's directory in a container. Without it `open` now fails, where it used to warn. |
| Death of a stream beside a forked child | `pidfd_open` on the peer | Needs Linux 5.3; a test runs jobs without it. |
| | Close the socket in the child (chosen) | The fork handler already did so for TCP connections. |
| A fatal error | Close the connection, and let the shim notice | The program could catch the error and send an MPI message first. Another stream would then log a call that no replay repeats. |
| | Tell the shim, and wait for its reply (chosen) | The shim has closed the other connections by then. Each call of one of several streams checks its own with one `recv`. |
| The end of the worker | Kill at once | Python closes the handle in `__exit__` and prints the traceback later, so the cause would be lost. |
| | Wait for the exit | A rank in `MPI_Finalize` or in a blocked take waits for ever. |
| | Kill after 2 s (chosen) | The outcome is a restart either way; the delay decides only whether the traceback is kept. |

Only the chosen options were built.

## Exits

The shim blocks every signal. If one that stops a job is pending when the worker exits, or the agent has asked for the
stop, the exit code is replaced by `Stopped`. That assumes that whoever signals all processes reaches the shim before the
worker has handled its signal, committed a `finish` and exited. A SIGTERM to the worker alone is invisible to the shim.

For `suspend`, the first version killed only the ancestors of the streams. Under MPICH 4.0.2, with
`mpiexec -n 3 sh -c 'model; next'` and calls from rank 0 only, the scripts of ranks 1 and 2 still ran `next`. The shim now kills
every process of the worker that has a child, except the programs. That leaves ranks and filters such as `tee`. It kills
from the outermost inwards, so each has SIGKILL pending before its child dies. It then waits
for their deaths: `wait4` looks for a zombie before it looks for a signal, so a dying shell could still reap the program.
The program is then a child of the shim, and its exit ends the worker.

## Agent epochs

The control shard keeps the highest epoch of each agent id. An agent that is fenced kills its workers and exits. If it
kept its id, systemd would restart it with a higher start count, and the two copies would fence each other for ever. So
it erases the id first.
