# Some cut-off workers stay on their machine

**Open.** Found by three hours of the fault harness at bf3881b6, with the seeds 117, 311 and 312.

**How it shows.** The workers of a machine reach no server, while its agent does. The machine is blamed, and some workers move after about 16 s. Others stay
for the whole fault, and their calls take 66 to 73 s. That happened in all four such faults, to 14 calls in all. No result was wrong.

**Reproduction.** `tuplelog-faults run --seconds 10 --seed 1 --only cut-workers-but-not-agent` had a call of 72 s at eda3dd31. With 0.3.0 the longest took 16 s,
but its harness has no further handles, so that does not show a regression.

**What is known.** Eleven of the 14 calls were of odd ranks, which have a further handle. In the short run, both handles of that worker were stalled, and it
moved just after the fault had ended. So a slot was free, and presumably its own report of the stall did what that of its agent had not.

**Wrong guess.** [A starved agent](starved-agent-drops-isolation.md) had the same symptom, and the hours ran on an overloaded machine. But the short run shows it at once.

No fix was tried.

**Test.** `tools/known_issues/isolated_worker_never_moves.py`, which is expected to fail.
