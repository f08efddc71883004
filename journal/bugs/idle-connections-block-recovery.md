# Idle connections without a credential blocked every recovery

**Found by** a model that tested the guards, and did not write them.

**How it showed.** 6,400 silent TCP connections to each server kept a restarted worker from opening for as long as they
lasted.

**Cause.** A silent peer held one of 2,048 handshake permits for 10 s. A backlog of 4,096 then took 20 s, and a dialer
gives up after 15 s. With a low `ulimit -n`, such peers also took all descriptors.

**Fix.** When no permit is free, the oldest handshake that is at least 500 ms old yields its own. The permits are at
most a quarter of the descriptor limit.

**Rejected.** `TCP_DEFER_ACCEPT`, and dropping only peers that have sent nothing: one byte defeats both. A limit for
each source address: a local user has the address of the workers. Evicting without a minimum age: in a start of
thousands of workers, new handshakes would evict good ones before any could finish.

**Cost.** While all permits are in use, a client that needs more than 500 ms for its handshake has to connect again. A
peer that floods a port with complete TLS hellos, or keeps the backlog overflowing, still delays others.

**Test.** `stalled_handshake_is_evicted_when_no_permit_is_free`, in `tuplelog-transport`.
