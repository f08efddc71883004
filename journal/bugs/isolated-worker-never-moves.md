# Some cut-off workers stayed on their machine

**Found by** three hours of the fault harness at bf3881b6, with the seeds 117, 311 and 312.

**How it shows.** The workers of a machine reach no server, while its agent does. The machine is blamed, and some workers move after about 16 s. Others stay
for the whole fault, and their calls take 66 to 73 s. That happened in all four such faults, to 14 calls in all. No result was wrong.

**Reproduction.** `tuplelog-faults run --seconds 10 --seed 1 --only cut-workers-but-not-agent` had a call of 72 s at eda3dd31. With 0.3.0 the longest took 16 s,
but its harness has no further handles, so that does not show a regression.

**Cause.** Eleven of the 14 calls were of odd ranks, which have a further handle. Such a worker stays while any of its handles has made a call within the lease. The
leader computed the time of the last call from the arrival of the last renewal. Under a progress timeout it advances that arrival during a stall, so the call
always looked recent.

The three calls of even ranks were all in the runs with standbys. The leader counts every renewal of a standby as that of a further handle, so a promoted standby
was under the same rule. A test shows that, and that the same fix cures it. The histories were not kept, so it is not proven that those three workers had been standbys.

**Wrong guesses.** [A starved agent](starved-agent-drops-isolation.md) had the same symptom, and the hours ran on an overloaded machine; but the short run shows it at once.
The worker's signals did reach its agent, and slots were free.

**Fix.** The leader stores the time of the last call when the renewal arrives. It costs nothing.

**Test.** `stalled_worker_with_a_further_handle_moves_despite_a_progress_timeout`. `promoted_standby_that_is_cut_off_moves_despite_a_progress_timeout` also fails without the fix.
In twelve such faults of the harness with the fix, the longest call took 16.1 s. The three hours then passed.
