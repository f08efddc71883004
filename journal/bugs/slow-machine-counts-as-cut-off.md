# A slow machine counted as cut off when a server crashed

**Found by** simulator seed 382, after a change of the router had shifted its schedule.

**How it showed.** A worker that had been stalled for 10 s, beside a full disk, was moved although its machine had lost no link.

**Cause.** The machine was already blamed as slow. Its link to a server that had just crashed then raised the blame to a broken link, without a confirmation.

**Fix.** A broken link needs 3 s of its own, by which a dead server is known to be down.

**Test.** `slow_worker_machine_keeps_its_stalled_workers_when_one_of_its_links_breaks_briefly`. It was not seen to fail.
