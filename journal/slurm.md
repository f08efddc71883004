# One `sbatch` for a whole job

## Problem

A trial of the first script as a user found these faults. A lost server restarted beside another one. No rack or option reached the
servers. `--ntasks-per-node` started extra agents, and no agent was restarted. After `scancel`, the old `run` kept retrying its
suspension, and so suspended the job of the next allocation. The docs said that Slurm ends an allocation whose batch host fails; with
`--no-kill` it does not.

## Decisions

| Question | Chosen | Rejected, without a trial unless stated |
|---|---|---|
| Who places servers | One loop in the batch script, which knows the node of every server and the nodes that `squeue` still lists | A loop for each server, as before: none knows where the others are |
| Who restarts agents | A shell loop inside each task, so that the workers outlive the agent | One `srun` for each node: 800 clients on the batch host, and Slurm kills the workers with the step |
| Loss of the batch host | Every node reads a heartbeat file, and requeues the job | Electing another supervisor would keep the allocation, but needs fencing and the adoption of steps. Without `--no-kill`, the loss of any node costs the allocation |
| `scancel` | SIGKILL for `run` from the exit trap, and a lock on the directory that `run` and each `srun` inherit | `run --detach` and `job attach`, which never suspends. Built and run: `attach` skips existing output, so a short job printed nothing |
| When to suspend | From the end time in `squeue` and `suspension_seconds` | `--signal=B:USR1@180`, which is fixed before the size of the checkpoints is known |
| A server whose node is lost | Start its directory elsewhere, on a shared node if necessary | `node declare-lost`: the data is on the shared file system, so it is not lost |

## Trials

Slurm 22.05.8 from Debian, with `proctrack/linuxproc`, `SlurmdTimeout=20` and `cred_expire=10`. Six `slurmd` ran under three leaf
switches on loopback, each with its own PID namespace, host name and `/dev/shm`. A node was lost by killing its namespace. The job
was a Python ring of six processes with 2 MiB checkpoints, each of which checks its final sum. All sums were right in every trial.

| Trial | Result |
|---|---|
| `--time=1 --ntasks-per-node=2` on six nodes | six agents, a server under each switch; one `sbatch` finished the job in seven allocations |
| `--time=3`, timeout 5 s, `suspension_seconds` 5 | the suspension started with 69 s left |
| SIGKILL of an agent | restarted; its worker kept its pid |
| SIGKILL of a server, three times | restarted twice on its node, then on the other node of its switch |
| Loss of a node with a server | the ring stalled for 10 to 13 s; the server moved within its switch after 31 to 32 s |
| Then loss of a whole switch | a stall of 11 s; the server moved to the only node without one |
| `scancel` of the agent step after the loss of a node | restarted on the four remaining nodes |
| Loss of the batch host, twice | Slurm still listed the job as running after 45 s; the ring continued in a new allocation 80 and 89 s after the loss |
| `scancel` while the next allocation was waiting on two other nodes | four servers started on those two nodes; the job was still running 30 s after it resumed |
| Workers that never checkpoint | requeued 15 s before the limit; replayed from the start |
| Two of three servers paused, then USR1 | the suspension request failed after 20 s; requeued |
| A suspension by an operator, a failed job, a missing job file, an invalid server option, `--no-requeue` | not requeued |
| An element of a job array | only that element was requeued |

Wrong guess: `squeue` prints `NONE` as the end time of a job without a limit, and the first version accepted only a number.

## Second round

A lab's trial found five more faults. Three `slurmd` of Slurm 22.05.8 ran in one network namespace, with four CPUs each,
`CR_CPU_Memory`, `DefMemPerCPU=100` and a second interface `ib0`. No later Slurm was available. `SRUN_CPUS_PER_TASK=1` stood
in for the inheritance of `--cpus-per-task` in 23.11, and the step's allocation was read from Slurm: no cgroup enforced it.

| Fault | Fix | Before | After |
|---|---|---|---|
| `--cpus-per-task=1` limits each step | `srun` gets none of the three variables that carry it. Passing the CPUs of the batch host would fail on unequal nodes | 1 CPU per node | 4 |
| The default memory per CPU applies | `--mem=0` | 100 MB per CPU | the whole node |
| A job whose processes have all finished is requeued | Such a job is `Suspended` until its workers exit. The script follows it to its end instead | requeued, which killed the postprocessing of the workers and still exited with 0 | postprocessing completed; no requeue |
| No choice of network | Each node resolves `TUPLELOG_NETWORK` with `ip`, which already matches interfaces and subnets | the address of the host name | the address of that interface, for `ib0` and for its subnet; an unknown interface ends the script at once |
| NFSv3 keeps the locks of a dead node | The lock of the directory is replaced when the heartbeats have stopped. A locked agent directory was renamed; now the agent itself probes a lock from another boot, and takes it over under a new id, which costs one lease | not run | taken over after the timeout of 20 s; renamed after 10 s |

A live `flock` process without heartbeats stood in for the dead node; NFS was not run. With the locked agent directory and `--time=1`,
one `sbatch` finished a job of 160 allreduces in two allocations, with the right sums.

After the script had stopped renaming locked agent directories, and with the new groups, one `sbatch --time=2` on three `slurmd` finished a job of 130
allreduces in two allocations, with the right sums. No lock was held in that run.

## Remaining limits

The files `bugs/slurm-*.md` record later changes, among them one `srun` for each node.

- The loss of the batch host costs the allocation, and so a wait in the queue.
- The estimate of the suspension is not kept between allocations. In later one-minute allocations there was none at the first query,
  so it counted as 0.

## From the script to a command

The script had 925 lines and 33 recorded bugs. Many came from Bash itself: its variables replaced exported ones, functions
travelled to the nodes as text, `awk` parsed JSON, and traps ran only between commands. `tuplelog slurm` keeps its files and its use of Slurm,
so a directory continues across the change.

| Option | Judgement |
|---|---|
| The same steps and records, in Rust (chosen) | The 50 scenarios test it nearly unchanged. |
| One step on each node that starts the server and the agent by reading the records | No limit from `MaxStepCount`. But a node without the file system could not report that its server cannot start, which now shows as the exit of a step. Not built. |
| The same, with commands on the standard input of `srun` | A protocol of its own, and a node without a network would keep its server. Not built. |

What the design now excludes: the supervisor has no variable in the environment; it asks the cluster through `Admin`, with no child process and no parser; and one `select` drops all
supervision at SIGTERM or at the loss of the lock, which kills the client. It is twice as long.

48 of the 50 scenarios passed at the first run. The staging directory of `init` was below `slurm/`, which one scenario mounts separately: `mv` copies, and `rename` does not.
The other failure was the order of two arguments, on which a wrapper of the test relied.

Changed tests: the one about Bash variables is deleted. Four counted or blocked the `sleep` of the script; they now count a debug message, or stop the supervisor with SIGSTOP. The outage during
`init` covers the whole directory, because the staging directory has moved. Dropped behaviour: a shutdown of the batch host just after the job has failed now requeues, and the next allocation exits with 1.
