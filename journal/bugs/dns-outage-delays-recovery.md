# A DNS outage delays a recovery

**Found by** a model that tested faults of the environment, and did not write the code.

**How it showed.** The seeds were host names, the name servers were silent, and a rack was killed. The process opened after 85 to
113 s instead of 10 s, although the rendezvous directory had every address.

**Cause.** Each reconnection looked up every seed and abandoned the lookups, which cannot be cancelled. A debugger showed all 4
blocking threads of the agent in `getaddrinfo`. And a resolution waited for both the seeds and the rendezvous directory, so
`open` waited for a whole lookup. A directory on a file system that hangs had both faults too.

**Fix.** Each host name, and the directory, has at most one lookup in flight, on a thread of its own. A result that nobody waits for
goes to the next caller, so a slow name server is still of use. Once one source has named a store, the other gets 2 s.
The process of the script now opens 12 s after the kill.

**Rejected.** Returning as soon as one source has answered. The directory is nearly always first, so the seeds would never correct
a stale entry.

**Cost.** While a source hangs, each `open` takes 2 s longer. Every lookup starts a thread.

**Tests.** `seeds_are_used_while_a_read_of_the_rendezvous_directory_blocks` and `abandoned_lookup_is_joined_and_delays_no_other_key`.
