# The loss of a large rack doubled the lease, and `status` did not count that

**Found by** a model that tested the recovery deadline, and did not write it.

**How it showed.** One rack had 3 of 5 agents, under `--lease 30s`. `status` said that its loss would meet the deadline,
and the process resumed after 62 s.

**Cause.** The lease doubles when most agents are silent, since the fault is then more likely the observer's. Neither
`status` nor the schedule of checkpoints counted that.

**Fix.** Silent agents that are all in one rack, while another rack is heard, are an ordinary fault, and get the ordinary
lease. Adding the second lease to the sum in `status` would have made it truthful, and left the recovery late.

**Cost.** If such a rack is only cut off, for between one and two leases, its processes now move where slots are free.

**Test.** `loss_of_one_rack_with_most_agents_does_not_double_the_lease`.
