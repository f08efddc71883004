# `exec` on a gang with local disks

## The problem

A gang under `exec` needed a scratch directory that all its machines share. Nothing checked that: the launch command falls back to the directory of the worker, so
ranks could write restart files that no checkpoint had. A shared directory also sends the whole state through one machine.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| The first machine collects all files through the launch command | No stream count to declare, but one link and one thread carry every byte. |
| `exec` finds out which machines share, and gives those empty parts | A replacement can change who shares with whom, and a restore would then lack files or mix two parts. |
| One stream for each machine, and a refusal of any other layout (chosen) | The session does not change. `stream_count` declares the layout, and each start checks it. |

The directory has the same path everywhere, because `mpiexec` passes its own to the ranks.

A checkpoint first copies the files on every machine, and only then saves the parts. Otherwise an open file on one machine would leave the others with a part of a checkpoint
that can never complete. Several streams may save only when a checkpoint is due, so `checkpoint` skips the others, which costs at most one period of replay.

My first version let each machine copy whatever initial state it had. A review found that a replacement without one, before the first checkpoint, would start its ranks from nothing beside
the others. Several streams cannot force an initial checkpoint, so the machines now compare a digest of that state, and any difference is refused.

`--marker` is refused. A set is complete if no file is newer than the marker, and a model writes the marker within a millisecond of its last file. No two clocks agree that well:
an allowance for their offset either accepts the start of the next set, or refuses most sets.

## Measured

The model of `examples/assimilation` under MPICH, four members of three machines, on nine agents that each had a `tmpfs` of their own as the scratch directory. In one run on a loaded machine, the
last machine of a member was killed, and later its first. Its script ran again after 10.7 and 10.8 s, with a lease of 10 s, and the output equalled the reference without tuplelog.

`gang_with_local_disks_restores_the_part_of_a_lost_machine_and_is_suspended` repeats both losses in CI, without MPI.
