# The context of the submitter

## Problem

`run` carried the command, the working directory and three search paths. A worker that read `$PWD/viscosity` got the
file of the experiment in which the cluster had been started, and `run -- model < ocean.in` gave it `/dev/null`. Both jobs
exited with 0. By their manuals, `srun` carries all variables, the directory, the umask and all soft limits, and sends its
input to all tasks; MPICH's `mpiexec` carries all variables and the directory. Unlike them, a job must give the same to a
worker that starts days later on another machine, without `run`.

## Where it is stored

The first plan was a field of `Launch`. That is copied for each group and each assignment. By calculation, with 10 KB of
variables, a job file of 500 groups would exceed the 4 MiB of a submission, and each list for an agent of 1,024 slots would
have 10 MB. So the job has one context, and a list has it once for each job.

## Variables

| Option | Verdict |
|---|---|
| Replace the agent's environment, as `srun` does | The manual promises the agent's variables, and it is the only place for a secret or a GPU list of one machine. |
| Override it (chosen) | A variable that the agent has and the submitter lacks still reaches the worker. |
| Store everything | Every client can read a job, and backups keep it. |
| Omit names that look like secrets, and say so (chosen) | It is a guess, but a wrong one is printed or leaves what `srun` would leave in its spool. |
| Adopt the new context at `run --resume` | A resume from a fresh login would silently change `VISCOSITY` in the middle of a run. |
| Keep it, and name the differences (chosen) | `job update --replace-context` is the explicit change. |

The limits on descriptors, processes and locked memory stay the agent's. A login shell's 1,024 descriptors would lower
what workers have today, and its locked memory is too small for InfiniBand.

The first version had no way to opt out, and let the Slurm script store its variables too. That was wrong twice. A site's
`ulimit -t` on a login node would kill every worker, and the user cannot raise it. And a variable of the site, such as a
scratch directory with the job id in its name, would be stale after a requeue. Hence `--from-agent`, which the script
passes: `srun` already gives its agents the context of each allocation.

## Standard input

A pipe from a slow producer cannot be told from one that a CI job has left open.

| Option | Verdict |
|---|---|
| Read to the end | Blocks for ever on an idle pipe, and eats the list of `while read name; do tuplelog run ...`. |
| Forward it while the job runs, as `srun` does | Needs a log of the input and a live `run`; `--detach` has neither. |
| Give workers an unreadable input, as `nohup` does | Fails the programs that get an end of file today. |
| Find the writer in `/proc`, and wait if it is a sibling | `sleep 1000 \| script` has a sibling too. |
| Look once, without waiting | `cat file \| tuplelog run` would race with `cat`. |
| Wait 1 s for the end, and peek with `tee(2)` (chosen) | Costs 1 s on an idle pipe. No case is silent: the input is stored, refused, or reported as empty. `--input` declares it, and has no timeout. |

The limit of 64 KiB is the capacity of a pipe, so a complete input fits there without being consumed.

## Commands in a worker

A script that was killed once lost a task and doubled a put, because each `tuple` command is a process of its own. Logging
them as calls of the worker would need one open, fence and gather for each command, and a checkpoint for a shell. They
are refused instead, with every other command that adds or removes data. A take keeps its log until its output is
synced, and `process history` loads whole tuples, also from chunks.

## Slurm

`sbatch` exports the variables of its caller, so a job that an array element submitted took the parent's array id for its
own, and asked `squeue` for it for ever. `SLURM_RESTART_COUNT` and `SLURM_MEM_PER_*` are inherited in the same way. The script now
trusts only `SLURM_JOB_ID`. It also inferred who had suspended the job from three kinds of marker files, with two known
races. The control shard now stores the requester; with the child jobs, that took the script from 1,182 lines to 925.
