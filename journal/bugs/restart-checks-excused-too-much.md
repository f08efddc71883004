# The checks of restarts excused too much

**Found by** a model that read the test tools and did not write them, after other models had seen live workers killed while every check passed.

**How it showed.** It did not. These restarts passed:

| Tool | Excuse |
|---|---|
| Simulator | A cause excused a worker for the rest of its life. With standbys, any cut link or impairment and 0.5 s without a call sufficed. An opening or finishing worker was excused by any earlier fault of its machine. Nothing required a slot for the successor. |
| Checker | One kill excused every restart of its process during that round. |
| Fault harness | A small MTU counted as silence, although the agent is heard. |
| Audit | A silence excused any successor that started in it, and a loss any stall, however long ago. `probe_lossy_machine` passed if the workers moved. |
| `expect_progress_on_slow_machine` | It accepted a move in place of the blame, and a restart of any rank after any gap. The test with a delay did not delay the worker. |

No worker of the simulator or of the fault harness had a further handle.

**Cause.** The simulator judged a replacement when the worker was killed. That can be minutes after the decision, so no cause could expire.

**Fix.** The simulator decodes each new state of the control shard, and judges an assignment when it has ended there. The cause still follows only from the faults and the calls. It
expires once the control shard has answered a request that was sent 5 s later. In the checker, each kill explains one restart, and the calls of a further handle count as progress.
The tests of slow machines require the blame, and steps while the fault lasts. A delayed or pausing machine may have no restart. Under random loss the backoff of TCP can reach the lease, so
the worker of that machine may restart, if its own record shows a stall of the lease just before. A first version allowed no restart at 15 and 25% loss; it passed, but by luck.

Each worker in two fifths of the small scenarios, and each odd rank of the harness, polls on a further handle. The polls end 15 s after the last call of the worker's own process.
Endless polls could keep a worker in place whose own process has lost a link, as the promise requires, and the job would stall.

**Wrong guesses.** With one server, a broken link is a silence: 5 of 1,200 seeds failed until the silence was derived from every kind of cut link. A program that keeps failing
may be moved long after its next start, because the report of its exit can be late.

`workers_leave_a_machine_that_misses_two_servers` counted two restarts in 2 of 42 runs at a high load. The events of one run showed two workers on the faulty machine, where the test
assumes one. Each agent of those tests now has one slot.

**What it found.** Each handle of a standby is promoted by itself. One handle can promote the worker, and the other is then refused with `Fenced`. The new worker exits and is
restarted, and nothing is lost. That happened 5 times in 1,754 seeds with agents. It is refused if the live original has checkpointed that process beyond the replay of the standby (R22).
[That is fixed](second-handle-of-standby-fenced.md), except across a change of leader. The simulator counts the case as
`promoted standby failed on its second handle`, and does not fail.

**What the simulator still accepts.** A silence of half the lease; the loss of heartbeats alone, with which it provokes false suspicions; and the silence of the agent alone
before the open, because it has no shim that renews. Four bugs were planted, each for 301 seeds with agents:

| Planted bug | Failed seeds |
|---|---|
| The lease ends an assignment without a slot (`expire-without-slot`) | 1 |
| A stalled worker moves after a quarter of the lease (`move-after-short-stall`) | 1 |
| A standby is promoted although its original is heard again | 0. Presumably that happens within the seconds in which the cause expires. |
| The calls of a further handle keep no stalled worker in place | 0. The handles of a worker have the same links, and so tend to stall together. |

The last two have tests in the control service: `standby_is_promoted_only_while_the_leader_knows_its_original_to_be_silent` and
`stalled_worker_moves_only_when_none_of_its_handles_makes_calls`.

**Tests.** `kill_or_crash_explains_only_one_restart`, `call_of_a_further_handle_makes_a_stalled_worker_a_survivor`,
`test_loss_of_packets_excuses_only_the_restart_of_a_stalled_worker`, and the first two planted bugs.
