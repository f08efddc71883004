# One harness for real processes

**Problem.** The audit had its own fault injector, history format and checker beside those of the fault harness, and the scripts of the known issues had three more
cluster classes. Each new feature had to be added to two injectors and two checkers, and the audit's never learned about streams.

**Decision.** Random faults and history checks belong to `tools/faults` and `tools/checker`. Every directed test of a real cluster is a pytest test in `tools/testbed`, on one
fixture. What is lost is the independence of a second checker. Against that, `tools/checker` depends on no product crate, and the planted bugs show that it can fail.

## Isolation

| Option | Verdict |
|---|---|
| A PID and network namespace for each test, as the scripts had | It needs a second interpreter for each test, and pytest would see only an exit status. |
| A network namespace for each test, within one process | The threads of the client stay in the namespace of the first test. |
| A network namespace for each pytest process | Chosen. The processes in it are exactly those that the tests started, so it also replaces the PID namespace for the cleanup, and no signal can reach a reused id. |

## Where each check of the audit went

| In the audit | Now |
|---|---|
| Durability, exclusive takes, replays, empty results, stale reads, fencing, contents, checkpoints, survivors, delays, completion, exchanges, trimming, repair | The checker and the harness had these. |
| A keyed template gets the oldest match | The new check `oldest_match` |
| No call completes without a majority | The new check `no_minority_answer`, and the fault `IsolateAllServers` |
| Bank, pipeline and bag invariants | They follow from `exactly_once`, `no_loss` and `oldest_match`. |
| 64 idle takers, none of which starves | The job `takers`. That they park is asserted only by `probes/test_parking.py`, without random faults. |
| A panic of a worker | The harness and the fixture read the output of the workers. |
| Faults: `declare-lost`, damage below a running server or in different logs, a reboot of all servers, the kill of the control leader | New faults of the harness. It reboots with a kill, where the audit suspended the job first. |
| The Python client and the wheel under faults; the upgrade | `test_recorded_job.py`, whose worker writes the checker's format. It has three faults, where the audit had 5 in CI and 49 in all, and it suspends the job before an upgrade, as the runbook says. |
| The tuple and chunk counts of a space that is not empty | Only 0 is checked, after the space was emptied and every tuple accounted for. |

The simulator drains agents and stalls disks, and the harness drains agents and delays syncs with ptrace. `publish` is only in the harness, since it consists of file operations of the
client that the simulator does not run.

## Wrong guesses

- `oldest_match` failed in a third of the simulator's seeds. The key that the simulator reports is not the field that selects the shard, so it ignores this check.
- The simulator's operator first activated only the agent that it had drained. Three of 616 seeds stalled, because a replaced machine inherits the drain of its name.

## Not merged

The cluster of the examples is a subclass of the testbed's that adds a loop device, and all Python tests poll through `testbed.waiting`. `SlurmCluster` stays, since it starts Slurm and no
tuplelog node. The Rust tests of the command keep their
`PrivateNetwork`: a test binary has threads, so it must start itself again to get a user namespace, and the two types share only their calls of `nft`.
