# The independent check of rolling upgrades, staged reductions and local disks

**Problem.** Release 0.9.0 runs beside 0.8.0, reduces large arrays without logging their operands, gives restart paths an owner, and changes how a replacement starts and how an open
travels. A model that wrote none of this listed what the manual promises, recorded what clients sent and got under faults, and checked each promise. Those of
[the earlier checks](fault-check-of-scale.md) are checked in every run too.

## The promises

| Promise | How it was checked |
|---|---|
| Nodes, shims, workers and commands of 0.8.0 run beside those of 0.9.0. A node can go back until `upgrade finish`, and no upgrade restarts a worker. | `--previous` of the [harness](../tools/faults/README.md#upgrades): each start of a node has either release, under all faults. The steps of the runbook, with SIGTERM, SIGHUP and a way back, under gangs of `exec` and reductions. |
| Data and logs of 0.8.0 continue. | Those runs, and the recorded job through an upgrade with a stop. |
| A staged reduction has the bits of NumPy, in every member and replay, and leaves nothing. | `test_reductions.py`: 5 and 18 members, which die within calls or wake up beside their successors. Also with either client library at random. |
| A changed program diverges, or its values are used. | The same file, for a member that waits in a reduction. **This failed;** see below. |
| A gang on local disks restores the parts of one checkpoint. | `test_executables.py`: two gangs of MPICH ranks with a chain of hashes on each machine, whose disks are lost with it. |
| A restore deletes no file of another job, and makes no copies of its own. A replay writes no path of the worker. | One path through restarts, a lost rack, both kinds of suspension and a branch, as a file, a directory and under `exec`. |
| A `Divergence` retires no member. | Python programs that abort, exit with 0 or finish early; `exec`; gangs; spares. |
| Every client has the calls of a real model. | One elastic program with directories, files, slices, a reduction of 1 MiB, a retirement and a crash. Python, C, Fortran and Rust gave the same totals. |
| Real sizes, and values that come back as they were put | An `allreduce` and a `broadcast` of 1 GiB, and a directory of 5 GiB in 115 MB of memory, each once with one replica. About 30 masked, time and xarray values were equal, except for their byte order, or refused. |
| No survivor restarts in a long run. | Three runs of 35 to 45 minutes. |

Not run: GPUs, Open MPI, NFS, systemd, separate machines, and a power loss during an upgrade.

## Findings

| Finding | Effect |
|---|---|
| **A wrong answer, in a436d9c5.** A member waited in a large `allreduce` with the operand 1, and its job was resumed with 100 in both members. | Both got 101, without a `Divergence`; 0.8.0 gave 200. The old slice matched its logged digest, and nothing compared that with the new operand. [Fixed](staged-reductions.md) in cd432d4c, before a release. No run with a deterministic program could have shown it. |
| A member that `job scale` has added, and that has the client of 0.8.0, does not count toward `min_count`. | With a random library for each worker, 3 of 4 schedules of `test_ensembles.py` stopped at the crash of an added member; with 0.9.0 alone, none of 10. The cause is inferred. The changelog has the step. |
| A script could not log a date or get one field of a match, and `exec` accepted a misspelled marker. | Reported with six smaller gaps. `record` and `--field` exist now. |
| Seed 5000051008 reported a gang that moved with a valid lease. | An error of the simulator, which missed a machine that was replaced before the command started. Corrected. |
| Seeds 52177, 5000055000 and 1000053087 | Two shards that wait for an operator, and a worker that is killed before its `open`. All are [open](seed-campaigns.md#still-open). |
| `test_lossy_machine` failed in its one run, with 23.3 s. | The first worker moved after 14.3 s. The second was rightly blocked in an `allreduce` until then, which the test takes for a stall. |

**A wrong guess.** The first probe of local disks had ranks that read the state of another machine. That looked like a mixed restore, but MPICH takes the address 127.0.1.1 for the
local host, and forks that rank on the first machine. The probe now uses other addresses.

## Runs

All ran in the development profile, on two cores each, while the load of the machine was mostly 60 to 300. `OLD` is 327fb7b9.

| Commit | Options of the harness | Logical calls | Faults |
|---|---|---|---|
| 66cdb5dd | `--seed 401 --seconds 240 --servers 5 --agents 4 --machine-count 2 --large-values` | 114,158 | 38 |
| 2b9b0155 | `--seed 402 --seconds 300 --servers 5 --agents 4 --previous OLD --worker OLD` | 183,564 | 42 |
| 2b9b0155 | `--seed 403 --seconds 300 --agents 4 --standby --machine-count 2 --large-values --previous OLD` | 162,139 | 50 |
| c4e8fdfe | `--seed 404 --seconds 330 --servers 6 --agents 4 --standby --spares 1 --large-values` | 118,905 | 57 |
| c4e8fdfe | `--seed 405 --seconds 330 --servers 3 --agents 4 --standby warm --machine-count 2 --previous OLD` | 127,103 | 57 |
| b637c8bf | `--seed 406 --seconds 300 --servers 5 --agents 4 --machine-count 3 --large-values` | 131,205 | 44 |
| b7189b68 | `--seed 407 --seconds 330 --servers 6 --agents 4 --standby --previous OLD` | 173,625 | 65 |
| b7189b68 | `--seed 408 --seconds 330 --servers 5 --agents 5`, with `--only` five faults of links and slow machines | 290,407 | 6 |
| 2580a78d | `--seed 501 --seconds 270 --servers 5 --agents 4 --machine-count 2 --previous OLD --worker OLD` | 148,020 | 41 |
| 2580a78d | `--seed 502 --seconds 270 --servers 3 --standby --spares 1 --large-values` | 149,907 | 49 |

All passed, although 2580a78d had [a rule that could lose a write](flaky-tests.md#a-retired-replica-must-not-answer-for-a-mark). The longest recovery took 10.9 s, or 39.9 s with a hung worker, and the longest call 16.6 s. At bc19b775, 132 tests of the testbed passed, `test_lossy_machine` failed, and one lacked the simulator's executable.

| Commit | Long run, with `--servers 5` | Logical calls | Faults | Longest recovery |
|---|---|---|---|---|
| 327fb7b9 | `--seed 311 --seconds 2700 --standby` | 1,422,771 | 374 | 41.1 s |
| 2b9b0155 | `--seed 312 --seconds 2400` | 1,161,511 | 340 | 39.0 s |
| cd432d4c | `--seed 117 --seconds 2100 --standby` | 976,911 | 318 | 39.9 s |

All three passed, so no survivor restarted. Each has a hung worker, whose progress timeout is 40 s. Seeds 311 and 312 are those that [once moved survivors](bugs/healthy-machine-loses-stalled-workers.md). Two hours without that do not show that it is gone from 720.

| Commit | First seed of each class | protocol | features | stability | limits | streams | gangs | Failed |
|---|---|---|---|---|---|---|---|---|
| 327fb7b9 | 50000 | | | 30 | | | | none |
| 66cdb5dd | 51000 | 200 | 80 | | 30 | 40 | 40 | 5000051008 |
| 919c1b98 | 52000 | 400 | 100 | 16 | 60 | 60 | 100 | 52177 |
| c4e4d967 | 53000 | 300 | 200 | 16 | 60 | 80 | 80 | 1000053087 |
| 2580a78d | 54000 | 200 | 50 | | 40 | 30 | 30 | none |
| 6c104ebe | 55000 | 60 | 20 | 2 | 10 | 10 | 10 | 5000055000 |

## The last record

These ran on the final product code, 6c104ebe. The release build of 0.8.0 founded the first cluster.

| Options of the harness | Logical calls | Faults |
|---|---|---|
| `--seed 601 --seconds 210 --servers 5 --agents 4 --machine-count 2 --previous OLD --worker OLD` | 96,950 | 41 |
| `--seed 602 --seconds 210 --servers 3 --standby --spares 1 --large-values` | 107,615 | 33 |

Both passed: 204,565 calls under 74 faults, without a violation. The longest recovery took 10.3 s, and the longest call 7.2 s. So did the recorded job on the stored data of
0.8.0, with 15,072 calls, and two probes of reductions. The last row of seeds is from this commit too. The three tests of `test_rolling_upgrade.py` passed at 9bbe3194, which has the same
product code. The whole testbed was not repeated after bc19b775.
