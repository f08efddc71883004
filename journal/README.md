# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. An entry describes the code of its time, and within a
subject a later one may supersede an earlier one. [The manual](../README.md#documentation) describes the present.

[bugs/](bugs) has one file for each bug that was found after 0.2.0: who found it, how it showed, its cause, its fix or that it is open, and its test.

## The protocol

- [The logging scheme](logging-scheme.md)
- [Routing: keys to shards, and requests to leaders](routing.md)
- [How a tuple shard stores and finds tuples](matching.md)
- [What a shard does for a scatter](scatter.md)
- [What a taker does with hints that it does not need](scatter-hints.md)
- [A nearly empty bag: attempts that park](parked-attempts.md)
- [Withdrawing the takes of processes that have stopped](withdrawal.md)
- [A deadline that was ignored](deadline.md)
- [What a replay must keep](replay-and-retention.md)
- [Resuming with another program](rescue.md)
- [The pinned program](pinned-program.md)
- [The replay barrier replaces the hold](replay-barrier.md)
- [The worker as the only unit on the control shard](worker-rows.md)
- [Spaces of earlier releases](old-spaces.md)

## Checkpoints and recovery

- [When a checkpoint is due, and what a second one does](checkpoint-schedule.md)
- [Two levels of checkpoint](peer-checkpoints.md)
- [Reused checkpoint buffers](checkpoint-buffers.md)
- [The period follows from the cost and the deadline (R30)](recovery-deadline.md)
- [The workers of a machine save in turn](checkpoint-turns.md)
- [The period follows from a recovery target](recovery-target.md)
- [Flushes by a write budget](flush-schedule.md)
- [A second crash does not repeat the replay](replay-checkpoints.md)
- [Checkpoints of named variables](named-checkpoints.md)
- [Restart files beside other incarnations](restart-files.md)
- [Standbys](standbys.md)
- [Cold and warm standbys, spares, and proof of death](early-replacements.md)
- [What outlives a restore of the servers](restored-backups.md)
- [Restart directories, and `tuplelog exec`](restart-directories.md)
- [What a model restarts from](restart-state.md)
- [Whose files a restore may delete](restart-path-owners.md)
- [`exec` on a gang with local disks](exec-on-local-disks.md)
- [The rate of a streamed directory](directory-throughput.md)
- [Checkpoints in parts](checkpoint-parts.md)
- [Gangs: one worker on several machines](gangs.md)
- [Upgrades of one node at a time](rolling-upgrades.md)
- [Output files that outlast a power loss](durable-output.md)
- [One sync for a machine](shared-sync.md)
- [What a checkpoint and a finish wait for](last-checkpoint.md)
- [Keeping the last checkpoint of a finished worker](retained-checkpoints.md)
- [The critical path of one recovery](recovery-path.md)

## Clients and porting

- [The client runtime and its connections](client-runtime.md)
- [Children of a fork that hang](fork.md)
- [The Python client](python-client.md)
- [The C and Fortran clients](c-and-fortran.md)
- [Collectives without a counter](collectives.md)
- [Elastic ensembles](elastic-ensembles.md)
- [Where a halo exchange spends its time](halo-exchange.md)
- [Hiding the commit of an exchange](overlapped-exchange.md)
- [Inputs that were accepted and misread](misread-inputs.md)
- [Porting a real model, and getting its results out](porting-a-model.md)
- [Streams in the client](client-streams.md)
- [A group is a list of its members](member-lists.md)
- [Exit code 0 with missing work](stop-signals.md)

## Supervision and self-healing

- [Starting, finding and stopping workers](supervision.md)
- [A shim for each worker, and an agent without I/O](worker-shim.md)
- [Leases and failure counting](leases.md)
- [One tick for each machine, and two home servers](home-servers.md)
- [Placement that learns, and hung workers](learning-placement.md)
- [Health measured end to end](health.md)
- [Blame: one table, one decision, one penalty](blame.md)
- [Handing a worker over at a checkpoint](handovers.md)
- [Placement](placement.md)
- [Data movement that ends](data-movement.md)
- [Leaders by load](leaders-by-load.md)
- [Shards for growth, and quiet groups](growth.md)
- [A control plane that is linear in the servers](linear-control-plane.md)
- [The history of a job](job-events.md)
- [A control log of row changes](control-row-changes.md)
- [No rack has the majority of a shard](rack-majority.md)
- [A connection from each stream to its shim](shim-connection.md)
- [One congested server, and the server of the hottest key](congested-servers.md)
- [What a saturated machine spends beside the calls](idle-wakeups.md)

## Replication

- [The consensus library, and how much of it to use](consensus-library.md)
- [Detecting an old disk](old-disks.md)
- [Rollback markers in memory](rollback-markers.md)
- [Retiring, reopening and replacing single replicas](failed-replicas.md)
- [Rollback markers in shared memory segments](marker-segments.md)
- [Continuing after a reboot beside a dead server](exclusions.md)

## Storage

- [Storage layout](storage-layout.md)
- [Stored formats](stored-formats.md)
- [Fencing the storage of a server](storage-fencing.md)
- [Locks, markers and ballast on the file systems of a lab](stale-locks.md)
- [Storage at the target depth](depth.md)
- [Smaller indexes, and a faster first use](index-size.md)
- [Indexes by tag, and builds that do not grow](indexes-by-tag.md)
- [Limits and disks on real clusters](limits-and-disks.md)
- [Slow disks](slow-disks.md)
- [Several drives in one server](several-drives.md)
- [Checkpoint shards, and the path of a chunk](checkpoint-shards.md)
- [The wave of checkpoints in `put-take`](checkpoint-waves.md)

## Flow control

- [Admission that cannot deadlock](admission.md)
- [Admission by budgets, reservations and a queue](reservations.md)
- [A full cluster drains or names its shortfall](stalls.md)
- [Long lists of matches in blocks](match-blocks.md)
- [Small commits beside large values: the bulk window](bulk-window.md)
- [Pacing flushes by the latency of calls](flush-pacing.md)
- [One scheduler for bulk transfers](bulk-scheduler.md)
- [Large values](large-values.md)
- [Files, slices and labelled arrays](files-and-slices.md)
- [Reductions whose operands are not logged](staged-reductions.md)

## The path of a call

- [Server threads: one engine for each log](server-threads.md)
- [Small operations: what a message costs](small-operations.md)
- [What a tuple engine spends per operation](engine-cache-misses.md)
- [Tail latency of small calls, alone and in a checkpoint storm](tail-latency.md)
- [Threads, rounds and polling](rounds.md)
- [Datagrams for small calls](datagrams.md)
- [Forwarding calls for the hottest server](forwarding.md)
- [A per-machine relay: built, measured and removed](relay.md)
- [Batched system calls, deleted mechanisms, and the number of relays](call-path.md)
- [The processor time of a call in a cold process](cold-calls.md)
- [Cold state, cores and the pipeline on one machine](cold-state.md)
- [Bag, hot key, lock and ocean](access-patterns.md)
- [Overlapping the cache misses of a call](prefetch.md)
- [What the size of a tuple costs](tuple-size.md)

## Operation

- [One `sbatch` for a whole job](slurm.md)
- [Metrics](metrics.md)
- [Renewing credentials, and agents as listeners](credential-renewal.md)
- [Credentials that are read-only, or for one space](restricted-credentials.md)
- [A restore is a new cluster](backup-and-restore.md)
- [The context of the submitter](submitter-context.md)

## Testing

- [The whole-cluster simulator, and what it found](simulator.md)
- [Agents, lasting faults and replica audits in the simulator](simulated-supervision.md)
- [Stability as a simulated invariant](stability-tests.md)
- [Randomized tests of the newer features](feature-workloads.md)
- [Planted bugs](planted-bugs.md)
- [Stalls that the simulator had exempted](remaining-stalls.md)
- [Seed campaigns](seed-campaigns.md)
- [Fuzzing the requests and the decoders](fuzzing.md)
- [The fault harness and the history checker](fault-harness.md)
- [Persistent faults in the harness, and what the long runs found](persistent-faults.md)
- [Recovery faults in the fault harness](recovery-faults.md)
- [An independent audit](audit.md)
- [One harness for real processes](one-harness.md)
- [Durations in validated configurations](timing-configurations.md)
- [The reproduction scripts of 0.2.0, run on 0.7.0](old-reproductions.md)
- [Review of the tests that changed after 0.1.0](changed-tests.md)
- [CI in concurrent stages](concurrent-ci.md)
- [Tests that failed once](flaky-tests.md)
- [The independent check of streams](fault-check-of-streams.md)
- [The independent check of early replacements, reservations and exclusions](fault-check-of-recovery.md)
- [The independent check of a month, of scale, and of real models](fault-check-of-scale.md)
- [The independent check of rolling upgrades, staged reductions and local disks](fault-check-of-upgrades.md)

## Reviews

- [Faults that the first release listed as known](known-faults.md)
- [Review of the client, the agent, the command and the bindings](review-client.md)
- [Review of the server crates](review-server.md)
- [Security review of datagrams, agents and rollback markers](review-security.md)
- [Review of the changes after 9409699](review-changes.md)
- [Faults that are outside the model](outside-the-model.md)
- [Review of streams, the control log, durable output and backups](review-streams.md)

## Measurements

- [How the benchmarks generate load and verify it](benchmarks.md)
- [Running Valkey at its best](peers.md)
- [Baseline](baseline.md)
- [Recovery at the target size, on one machine](recovery-at-scale.md)
- [The rack failure on one machine: where the time went](rack-recovery.md)
- [Fences through relays, and connections that follow use](relayed-fences.md)
- [A recovery on a saturated machine](saturated-recovery.md)
- [The burst of a rack's recovery](recovery-burst.md)
- [Priority for recoveries, and the start of a replacement](recovery-priority.md)
- [Recovery on one machine, with peer checkpoints and standbys](recovery-measurements.md)
- [Runs on separate machines](separate-machines.md)
- [The ensemble benchmark on separate machines](ensemble.md)
- [The first run with 1 TB live, and what is still open](one-terabyte.md)
- [The run at the target size](full-size.md)
- [Where the time goes](where-the-time-goes.md)
- [Overload with large tuples, and why 5 TB was not run](overload.md)
- [Slow links and overload: what each change gains](slow-is-not-dead.md)
- [The fixes of overload on separate machines](overload-on-separate-machines.md)
- [Replicas that stay behind](lagging-replicas.md)
- [Past figures: one machine](figures-one-machine.md)
- [Past figures: recovery on one machine](figures-recovery.md)
- [Past figures: separate machines](figures-separate-machines.md)
- [Past figures: deep servers](figures-depth.md)
- [The main job at its full rate, with its real tuple sizes](full-rate.md)
- [The recorded check of 0.12.1](last-recorded-check.md)
