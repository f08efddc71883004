# A short link outage restarted a gang

**Found by** a model that tested unmodified models, and did not write the code.

**How it showed.** The first machine of a gang lost its carrier for 5 s, with a lease of 10 s. The gang restarted with "cannot sync the machines of the gang: No route to host".

**Cause.** Each checkpoint connects to all machines. Only a timeout was retried, but ARP gives up after 3 s with `EHOSTUNREACH`.

**Fix.** `LaunchConnection::connect`, which the sync, the fence, the suspension and the launch command share, retries every error of a socket except a refusal. It stops after
5 minutes, because a firewall that rejects with "host unreachable" would otherwise hang the job. The lease itself would be the exact limit, but a launch command does not know it.

**Cost.** Behind such a firewall, each start fails after 5 minutes instead of at once. The launch command prints the cause after 5 s.

**Test.** `test_gang_survives_an_unreachable_machine_within_the_lease`, for a checkpoint and for a launch.
