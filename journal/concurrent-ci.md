# CI in concurrent stages

CI took 33 minutes, as a sequence of stages that mostly wait for leases and timeouts. It installed no Slurm, so it skipped the tests of the script with
the most recorded bugs, and its last stage, the known issues, could not fail.

| Change | Measured, on 32 cores that were also compiling |
|---|---|
| `cargo nextest`: one process for each test, across the 23 binaries, with the longest first | 1,767 tests in 238 s at 24 threads, for 46 minutes of processor time |
| Clippy in a target directory of its own, beside the two builds | not timed alone |
| The binding tests build with the features of the workspace, so CMake compiles no crate again | 47 tests in 41 s |
| The other stages at once, on disjoint cores | Slurm: 69 scenarios in 161 s on 8 cores |
| The known issues are a separate command | up to 330 s less |

The first whole run, in a fresh clone, took 12 min 44 s beside other builds, at a load of 85 to 130: 349 s for the builds and lints, 220 s for the Rust tests, and 165 s for the rest.

The Rust tests do not overlap the other stages. Their processor time fills the machine for most of their duration, and overload has failed CI before.

A wrong guess: `pytest --ignore deploy` does not exclude a directory in `testpaths`. Each of six `xdist` workers then started all Slurm scenarios, and the load reached 1,700.
`deploy/tests` is no longer in `testpaths`.
