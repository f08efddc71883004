# Gangs

## Problem

A published MOM6 member has 910 ranks, and a worker ran on one machine. Replacing MPI by calls made a solver 3 to 11 times slower, so MPI stays inside the member. No launcher can
be trusted with supervision: after the silent loss of a machine, the other ranks of MPICH and Open MPI still ran 70 s later.

Only the chosen options were built.

## Reaching another machine

| Option | Verdict |
|---|---|
| The agent relays the command on its checkpoint port | Workers outlive their agent, and would lose their daemons with it. |
| The agent accepts, and passes the socket to the shim | A restarted agent has another port, so the next `mpiexec` of a cycling script would fail. |
| The shim accepts, and forks for each connection | An unauthenticated peer could start processes. |
| A socket for each assignment, served by a child of the shim (chosen) | Its address must be published, which costs one commit. The command waits for all addresses, so no old rank is left on any of its machines. |

## The exit of a gang

`mpiexec` exits with the same code after a crash of a rank as after a machine has reset its connections. With `max_failure_count = 1`, counting that would fail the job.

| Option | Verdict |
|---|---|
| Count it, and take it back at the expiry | The job has failed by then. |
| Defer the report until every machine has been heard since | A timing rule, and 0.4 s for each restart. |
| Every machine reports an exit, and only the last one counts (chosen) | A lost machine never reports, so its lease ends the assignment without a failure. The same path makes code 0 wait for the sync of every machine, and for failures that a remote pipeline hides. |

The leader proposes the combined exit as a second command. If it chose the action with the last report, two concurrent reports could each look like the last but one, and a failing job would never fail.

A crash is charged to the first machine, and a move after it avoids all machines and puts an untried one first. Charging the machine of the failed stream could loop: the
suspects would stop growing while an untried agent remained.

## Leases

The renewals of a stream do not say where it runs, so one live machine would keep the lease of all. Only the agent or the shim of a machine renews its lease. A shim counts only while the command runs:
without its agent it can neither report an exit nor start again.

## A failed stream

On one machine, the shim closes every stream before the failed program learns of its error. Telling the other machines one by one is not enough, because a stream that has been fenced could tell a third machine, whose
next call no replay repeats. So the fence has two phases, and all replies wait between them.

## Variables

Hydra overwrites the variables of each machine with those of the first. The design was to find the shim through a variable that only remote ranks have, and to ask it for the rest. That leaves
`CUDA_VISIBLE_DEVICES` wrong, which no client reads. Instead `HYDRA_ENV=none` stops the overwriting, and the launch command passes on what is valid on any machine. No client changed, but for the refusal of `-genvall`.

## Cores and GPUs

The control shard chooses their indexes. An agent that chose would need to track adopted workers, and would see both the old and the new worker of a slot while it kills one.

## Measured

Two coupled members of 3 machines with 2 ranks each, every rank a stream with 800 kB of state, in seven network namespaces with their own host names. The agents had the variables of a Slurm step. All ran on
four cores of a loaded machine, with a lease of 10 s. A *loss* cut the link and killed every process of one machine, and a *pause* stopped them. The times are from the fault until the other member had made two further steps, one run each.

| Launcher | Loss of machine 0 | Pause of machine 1 | Loss of machine 2 |
|---|---|---|---|
| MPICH 4.0.2 | 14.4 s | 11.9 s | 13.8 s |
| Open MPI 4.1.6 | 13.4 s | 12.2 s | 13.3 s |
| Open MPI 5.0.11 | 15.0 s | 13.0 s | 14.9 s |

The output files equalled those of an undisturbed run, the other member never restarted, and no old rank remained. An earlier run with MPICH lost and paused each of the three machines, and took 12.4 to 20.0 s.
On a local cluster, `tuplelog run` of an MPI program with 6 ranks on 3 agents takes 0.23 s from start to end.

## Wrong guesses

- Open MPI does not run on several agents of one host. Its shared-memory files are named by the host name, so ranks of 4.1.6 crashed, and the daemons of 5.0.11 did not connect over loopback.
- A first run hung in `finish` for 200 s. The program had loaded a client library from an earlier commit with the same wire version, and the servers could not decode its manifests.
- A later run hung in `MPI_Finalize`. MPICH 4.0.2 does that without tuplelog too, with `UCX_TLS=tcp,self`: in 4 of 25 runs, and in none of 25 with all transports.
