# Review of the client, the agent, the command and the bindings

I read these as a new maintainer, against the public interface, and then tried the command with bad
input. Every name, option, variable and JSON key of the interface was present.

## Bugs

"Seen" means that the test or command failed before the fix. The others were found by reading.

| Bug | Evidence | Fix |
|---|---|---|
| `tuple take` without `--json` removed a tuple and printed `<2 bytes>`, so its contents were lost. | seen: `take_prints_the_bytes_that_it_removes` | `take` and `read` print bytes and arrays in hexadecimal. |
| `run` exited with 0 when a worker called `finish` and then aborted, as it might while it writes its results. Only exit codes counted. | seen: `crash_after_finish_fails_run_but_a_kill_from_outside_does_not` | Every signal counts but the four that come from outside. |
| A suspension soon after a resume waited for its whole timeout. | seen: three rounds took 66 s, and now under 8 s | See below. |
| The children of an adopted worker outlived it. | seen: `group_signal_reaches_the_children_of_a_reaped_process` | See below. |
| A worker got each signal twice, through its pidfd and through its group. A handler that exits at once on a second SIGTERM would lose its 5 s. | read | The same change. |
| Every user could read the worker output of a temporary cluster and of an agent, and the tuples and job variables of a server whose data directory already existed with mode 0755. | seen: `tuples_and_worker_output_are_private_to_their_owner` | Mode 0700. |
| In C and Fortran a negative timeout meant none, so `timeout = end - now` could wait forever. | read | It is an invalid argument, as in Python. `TUPLELOG_NO_TIMEOUT` is `DBL_MAX`. |
| `init` accepted 4,000,000,000 shards, and a lease shorter than the renewal interval. | seen: `invalid_file_is_reported_with_its_cause` | 1 to 20,000 shards; 3 s to 24 h. |
| `tuple put file:/dev/zero` read without end. | read | It stops one byte past the limit. |
| `init` printed commands with unquoted paths. `status` suggested `--key "$(id)"=2` for such a tag, and a digest for a long one. | seen for `init`; read for `status` | The paths are quoted. Such tags get no suggestion. |
| The source distribution would have had only the dependencies of the extension module, and so not the command. | read | maturin's `git` generator. I checked the contents and `cargo metadata --locked`, and did not build from it. |

### Suspension

The first sign was a harmless symptom: one extra checkpoint after a resume. A lease renewal returned a
boolean from the map of whichever server answered, and that map could predate the resume. The worker
then believed that it had served the current suspension, until a renewal returned false about 2 s
later. A real suspension in that interval got no checkpoint. Nothing was lost, but a batch job would
have spent its notice period waiting.

A flag cannot tell two suspensions apart, so the reply now has the revision of the job. The open
returns the revision too, and the client checkpoints once per revision from that one on. A grace
period after the open would have been smaller, and wrong for any map older than the period.

My first test passed with the bug, after 66 s: the needless checkpoint happened to hold the expected
state. It now suspends with a timeout of an hour, so the bug fails it.

### Process groups

The agent signalled a group only if the pidfd of its leader accepted the same signal, as proof that
the id was not recycled. Init reaps an adopted worker, so that proof failed exactly when the children
needed killing. The kernel keeps a pid while its group has a member, so the opposite test suffices:
skip the signal only if another process runs under the pid. `PIDFD_SIGNAL_PROCESS_GROUP` is exact, but
needs Linux 6.9. The children of a worker that dies while no agent runs are still not killed, because
too much time may have passed to trust the id.

### Background work of a blocking handle

The background thread doubled its delay up to 500 ms while it kept finding calls. I measured the time
from `checkpoint` to its commit on the mock server, after 1.5 to 1.9 s of back-to-back calls, 12 times
each, on a loaded machine:

| | Minimum | Median | Maximum |
|---|---|---|---|
| Before | 22 ms | 122 ms | 494 ms |
| After | 2 ms | 12 ms | 40 ms |

A lower limit alone would wake 6,400 blocked takers, which have standing watches, 25 times a second
each. So a thread that finds the same call twice now sleeps until that call ends. Short calls still
signal nothing. The cost is up to 25 wakeups a second in a process that makes short calls while it has
background work; I did not measure its effect on throughput.

## Leads that needed no change

- `local start` with a removed server returns, and a test covers it.
- The warning on standard error works, and now has a test.
- A worker that fails after `open` starts once more than the limit. Only the next incarnation can find
  the sequence number of the failure, and counting without it would stop a job that makes progress.
- An adopted worker that exits with 0 without `finish` is restarted once, and replays. Only Linux 6.15
  gives its exit status to another process, and the cost is time.
- A blocking call in async code panics in tokio before it has any effect. An error would need a test
  for "inside a task", and `Handle::try_current` also succeeds in `spawn_blocking`, where the call works.

## Structure

`tuplelog-local` had two jobs, so the requests and status reports for any cluster are now
`tuplelog-admin`. `Event::CaughtUp`, `Session::list_logged_outcomes` and `Driver::run_until` had no user.
The duplicates that remain in these directories are the C signatures of `take` and `read`, and their
Fortran wrappers.

## CI

- ruff and mypy skipped Python outside `bindings/python`.
- The fault harness was built with other dependency features than the tests, so a part of the tree
  was compiled again.
- The build script of ring watches `CARGO_MANIFEST_DIR` and `CARGO_PKG_*`, which `cargo run` sets for
  xtask. By that script, alternating `cargo xtask` and plain `cargo` rebuilds ring and all that depends
  on it, so xtask removes them.

To look for tests that depend on load, I pinned each suite on real clusters to two cores, once, while
the machine had a load average of 130 to 145 on 32 cores. All passed: `commands` in 163 s, `workloads`
in 122 s, `recovery` in 11 s, `client_calls` in 8 s, and the fault schedule in 55 s. I did not time a
build from nothing on two cores.
