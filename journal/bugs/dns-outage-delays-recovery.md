# A DNS outage delays a recovery

**Found by** a model that tested faults of the environment, and did not write the code.

**How it showed.** The seeds were host names, the name servers were silent, and a rack was killed. The process opened after 85 to
113 s instead of 10 s, although the rendezvous directory had every address.

**Suspected cause.** Each reconnection looks up every seed and abandons the lookups. A debugger showed all 4 blocking threads of
the agent in `getaddrinfo`, and the start of a shim presumably waits behind them. `open` then waits for a whole lookup too.

**Open.** No fix was tried. Each seed could have one lookup in flight, on its own thread, and discovery could return once any
source knows a store.

**Test.** [`dns_outage_delays_recovery.py`](../../tools/known_issues/dns_outage_delays_recovery.py), expected to fail.
