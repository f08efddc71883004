# A drained machine took processes again after its reboot

**Found by** a model that tested the operator's tools, and did not write them.

**How it showed.** A reboot during the maintenance emptied the directory of a drained agent. It returned as active, and
the next reboot killed its new workers.

**Cause.** An operator drains a name, but the drain belonged to the random id in that directory.

**Fix.** A new id inherits the drain of an agent with the same name. `node activate` ends both.

**Rejected.** Inheriting only from a lost agent: a reboot can be faster than the lease.

**Cost.** Control format 4. `node list` shows the old row too until the name is activated.

**Test.** `drained_agent_stays_drained_under_a_new_id`, in `tuplelog-state`.
