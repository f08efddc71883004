# Blame killed workers whose calls completed

**Found by** models that tested the core, recovery and the guards, and did not write them. Earlier benchmarks had shown
it too: 100 of 1,100 workers restarted with 1 TB live, and 34 to 816 of 6,400 on saturated processors.

**How it showed.** "The links of its machine were faulty", with no fault in any link:

- One shard was busy, and 3 of 6 idle workers were moved.
- A machine had more runnable threads than cores.
- Only an agent was stopped four times within 2.3 s.
- A worker had a handle in a second cluster that was down, or ran without a network. It carried the blame to each next
  machine, and restarted the workers of another job 17 times in 45 s.

**Cause.** The scheduler moved every process of a blamed machine. Blame rests on the delay of probes, and load, pauses
and queues delay probes as a bad link does. The isolation signal of a worker named no worker and no cluster.

**Fix.** Blame stays, and its effect changes. A process moves only if its machine is blamed for a *broken* link, and
its own worker reports that its current call has had no answer for the lease. The worker says so in its link reports.
One that reaches no server creates a file that is named by its assignment, and its agent reports for how long that has
continued. A slow machine only ranks last, and `status` advises a drain.

**Wrong turns.**

- Earlier changes exempted one kind of load after another: busy servers, starved agents, the agent's own bursts. Each
  left the others, and each report proposed one more.
- The time in the current call is no measure, since a take may block for days. Nor is the longest stall of any request:
  an upload can be stuck while the calls complete.
- At first a worker reported a stall only after one of its connections had failed. The fault harness then showed a call
  that waited 61 s under a small MTU: only the reply was stuck, which fails no connection of the client.
- Moving only stalled workers is not enough. An agent that reaches some servers and not the control leader keeps its
  lease, but reports no exit and starts no worker. A dead worker reports no stall, so its process would hang. There, a
  process that is silent for the lease moves too.

**The checks had hidden it.** The simulator, the checker and the audit accepted any restart on a machine with a fault,
and the simulator demanded 90% of the speed, which only a move could give. They now accept a restart only after a gap
in the calls of that worker.

**Cost.** A lossy machine slows its job until it is drained. In a ring of three workers, on a loaded host and in a
development build, a step of 27 ms took 154 and 237 ms under 15% loss, and 214 and 246 ms on a machine that was stopped
90% of the time. With broken links the job loses 11 s. Under 60% loss it lost 27 s, until one call had stalled for the
lease. Load can still get a healthy machine named in `status`, or a server evicted.

**A regression of the first version.** A model that tested this fix found that a stalled worker with an idle further handle stayed on a machine
with broken links, in about a quarter of the faults. Both handles report under the assignment, and a server forwarded only the last report of
each interval. It now keeps the longest stall (`report_of_an_idle_handle_keeps_the_stall_of_its_worker`).

**Tests.** `slow_worker_machine_is_blamed_and_keeps_its_workers`,
`machine_with_broken_links_loses_only_the_workers_that_are_stalled_for_the_lease`,
`isolated_worker_moves_without_its_neighbours`, `handle_without_an_assignment_signals_no_isolation`, and
`workers_stay_on_*` on real processes.
