# A broken link stalled a worker forever once its agent was dead

**Found by** a model that looked for processes that never resume, and did not write the supervision.

**How it showed.** An agent was killed, and later its worker lost the link to one server. The worker renewed its lease
through the others, and made no step in 90 s.

**Cause.** The reports of a worker count for its agent, and lost agents were left out of the decision on blame.

**Fix.** A lost agent takes part while it has processes. It costs nothing.

**Test.** `broken_link_of_a_worker_counts_after_the_loss_of_its_agent`.
