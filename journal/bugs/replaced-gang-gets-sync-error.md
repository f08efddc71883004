# A replaced incarnation of a gang got `OutputSync` instead of `Fenced`

**Found by** [the recorded check](../last-recorded-check.md), once.

**How it showed.** The first machine of a gang was paused for 5 s, with a lease of 3 s. When it continued, a checkpoint failed with "cannot sync the machines of the gang: Connection refused". The job lost nothing.

**Cause,** inferred from the times. The shim had noticed the end of its gang and closed its socket before the program ran again.

**Not fixed,** and it has no test. The incarnation was fenced already, so only its last message is misleading.
