# Each exit of a worker read every process of the machine

**Found by** a model that profiled the end of `bench rack-failure` with 6,400 workers on one machine.

**How it showed.** While the workers exited, the shims used 4.7 cores, mostly to read `/proc/PID/stat`.

**Cause.** After the exit of its worker, a shim scanned `/proc` for descendants every 10 ms until the output was written.
On a loaded machine the output takes longer than that, so 6,400 shims each read up to 13,000 processes.

**Fix.** A shim is a subreaper, so `ECHILD` from `wait` proves that it has no descendant. It scans only while it has one.

**Test.** None shows the scan, which has no effect but its cost. The tests of descendants in `agent_runtime.rs` cover the
case that needs it.
