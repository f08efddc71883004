# A wrapper that retries its program voided a cooperative stop

**Found by** a model that tested the fixes of jobs, and did not write them. No release had it.

**How it showed.** A worker was `until ./model; do sleep 1; done`. `job suspend` took its whole timeout and killed the model in a step, and `job branch` was refused.

**Cause.** `suspend` [exits with 75](suspend-runs-next-stage.md), so the wrapper started the model again. Its open began a new incarnation, which voided the `suspend`.

**Fix.** In control format 7, a worker that opens its own process after its `suspend`, during a suspension, is treated as if it had exited. Its assignment ends, the open gets
`Fenced`, and the agent stops the wrapper.

**Rejected, by reasoning.** After a refusal alone, the wrapper would retry until the timeout.

**Cost.** The commands of such a wrapper after that open may not run.

**Limit.** From reading the code, a retried program that suspends only a further handle still continues until the timeout. Other programs of that worker may have yet to
save their state, so its open cannot end the assignment.

**Test.** `open_of_the_own_process_after_a_cooperative_stop_ends_the_assignment`.
