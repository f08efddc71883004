# A machine that returned killed workers that had no successor

**Found by** a model that looked for survivors that restart, and did not write the supervision.

**How it showed.** Three of four machines were cut off for 25 s, and no slot was free. When they returned, each agent
killed its healthy worker, and started the process again from its checkpoint.

**Cause.** The expiry ended the assignment at once, and an agent kills what its list lacks.

**Fix.** The leader keeps expired assignments in memory. The scheduler treats them as waiting, and logs the expiry just
before the placement, so the stored commands mean what they did. Lists show such a process as pending. Two kinds of
slot do not count: those of a silent agent, whose lease may expire a moment later, and those of an agent that has been
back for less than half of the lease, which would take the workers of the machines that return just after it.

The processes of a held job still expire at once. They have done nothing new, and the hold must know that they lack a slot.

**Cost.** A process that only a returned machine has room for waits 5 s more. `job events` shows the interruption only
when the process moves.

**Test.** `expired_process_without_a_slot_is_pending_and_continues_when_its_machine_returns`.
