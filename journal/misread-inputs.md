# Inputs that were accepted and misread

## The problem

Release 0.1.0 accepted inputs that it could not honour. Reproduced with its binaries on a local cluster:

| Input | Result in 0.1.0 |
|---|---|
| `checkpoint` of an object array, a masked array or ctypes pointers | accepted, which frees the good checkpoint |
| Fortran `transfer` of a type with an allocatable array, as the manual advised | accepted as a checkpoint and as a field |
| `job cancel 1`, with jobs in the spaces `0` and `1` | the job of space `0` was cancelled |
| `run --resume --key q= -- other` | the old command was resumed, without the key |
| `tuple read --space tset` | "no match", and the space existed afterwards |
| Template `0.0` under `gfortran -Ofast` | matched a subnormal |
| Fortran take into an array of another type, with `stat` | `finish` then freed a tuple that the program never got |

## Values whose meaning is not in their bytes

**Python.** Three rules were considered.

1. A list of bad types. That was the old rule: it had `MaskedArray`, for fields only, and misses every other library.
2. A list of good types. It refuses honest exporters such as Arrow buffers, and the manual promises "any buffer".
3. Look for the two ways in which meaning escapes the bytes (chosen). Either the bytes hold addresses, which the buffer
   format shows; or a subclass inherits its bytes from a supported type and adds state.

The format alone is not enough: ctypes exports a union or a packed structure as plain bytes, so its types are walked.
A `memoryview` is followed to its exporter. Exact built-in fields never reach the Python check. Nothing can detect
`array.tobytes()` of an object array. With the real libraries, values of pandas, pint, astropy and xarray were refused,
and an Arrow buffer was accepted as a checkpoint.

**Fortran.** A checkpoint can now be a `tuplelog_tuple`, so nobody needs `transfer`. That does not help a program that
followed the old advice, and after `transfer` no type is left to check. So bytes are searched for a gfortran array
descriptor. A false alarm would stop a correct program at every restart, so the test is narrow: a valid type word, an
offset that agrees with the strides and bounds, and an address that is mapped. Sparse integer data can satisfy the first
two. Scalar pointers, the descriptors of other compilers and pointers in a C structure are not detected. "Any word that
is a mapped address" would find them, but also small integers in a program that is not position-independent. The search
took 0.11 s for 256 MiB of floats (one run, on a loaded machine). A checkpoint that is a tuple is not searched.

**Floats.** `number + 0.0` normalized zero, but the calling program owns the floating-point mode. Keys are now made from
the bits. The comparison is with the bits of `-0.0` alone, so that a compiler has no test for "either zero" to turn back
into a float comparison.

## Arguments

- One parser reads durations, and one expands `~`, for options, job files and cluster files. There had been three
  duration parsers. `M` is refused rather than read as minutes, because it meant months.
- `--by id|space` settles an ambiguous job. A prefix such as `id:1` would itself be a valid name of a space.
- `run --resume` compares groups, commands, working directories and the variables that are named in full. Comparing all
  variables would break every requeue under Slurm, where `PATH` and `SLURM_*` change. Those get a notice.
- `tuple read` and `tuple take` wait for a missing space instead of failing at once, because a consumer may start
  before its producer.

A tool rewrote a job file in 29 ways and a cluster file in 28, as editors and people do. None was silently misread; 23
and 18 gave the expected result. 13 were refused at once with the cause: invalid TOML, a quoted count, an empty or missing
value. Three misspelt `rendezvous_directory`; such a command names that key after its timeout of 20 s.

## Long strings in status

A match key holds only the digest of a string above 29 bytes, and keys are stored, so that cannot change. Reading the
string from a tuple fails where it matters: a blocked take has no tuple. Sending it with each call costs bytes on the
critical path. Instead a client reports its 32 most recent long strings to the control leader, at once and then at
intervals that double from 1 s to 30 s. That is about 210 unlogged requests/s for 6,400 processes, and none without long
strings. A new leader shows digests until the next reports.

## The result of a replay

A complete replay is an error to the program, so it exited with 1 in Python and with 101 after a Rust `unwrap`. A program
that swallowed a divergence exited with 0. Changing the Python exception would have fixed one of these. The client now
writes the outcome to a file that `process replay` names, and the command exits by that.

## Review of the caveats for clients, jobs and commands

Can an ordinary user reach a wrong answer or a loss through it, with default settings?

| Caveat | Verdict |
|---|---|
| `checkpoint` accepts any buffer; Fortran converts with `transfer` | Yes. Refused, with the limits above. |
| A Fortran type mismatch is an error after the take | Yes, with `stat`. The process is now closed, and the next incarnation gets the tuple. |
| Returned Fortran arrays have lower bounds of 1 | Yes: an array with halo bounds `0:n+1` was shifted by one. It now keeps its bounds, as in an assignment. |
| A Fortran variable that is too small stops the program | Not for `real32`, which overflowed. It now stops. |
| Space settings apply only if the job creates the space | Yes: after a `tuple put`, `--key queue=` was dropped, and with it FIFO order. `run` refuses. Limits change no result and `set-limits` may have changed them, so they get a notice. Rust's `space_settings` is unchanged: it is no default. |
| `run --resume` continues the job of the space; variables are reused | Yes. Refused. |
| A space stands for its newest job | Yes: `job cancel` left an older job running. Refused. |
| A server name prefers a current store to a removed one | `node activate` could succeed without effect. Refused. |
| `process finish` is for a process that nobody will reopen | Yes: it freed the checkpoint of a suspended job, which then counted as finished. It needs `--force`. |
| The exit status of `process replay` is the program's | Yes, a false pass. Fixed. |
| `tuple take` prints what it removes | A closed pipe hid the tuple silently. The error now names the log that has it. |
| Any other text is a `str` | `1e999` became a string. Refused, like an int that overflows. |
| A program must be deterministic; `is_checkpoint_due`, `incarnation` and `is_replaying` must not affect calls | A differing call is refused as a divergence. A difference that reaches no logged call, such as state that a checkpoint omits, cannot be observed. Remains. |
| A replay repeats files and other effects; MPI messages are not logged | Outside the space, so not observable. Remains. |
| Other threads must not modify an array during `put`; one thread per C handle | A data race in the program. A copy would race too. Remains. |
| `put_many`, `take_each` and `read_all` are not atomic; a take is never undone | The semantics of the calls. No acknowledged effect is lost. |
| A passed deadline, an interrupt, a dropped future, `fork`, two programs with one name | Fatal to the handle, and the log keeps the outcome. Safe. |
| `Drop`, `close` and exceptions do not finish; the retention limit; a suspension that times out | The log stays. Safe. |
| Types and array orders never match across each other | The take blocks, and `status` shows its template. |
| `tuple list` is limited and not atomic; `status` exits with 0 | Both say so in their output. |
| `space delete` needs `--force` only for a running job; a temporary cluster is removed | Deletion is what the user asked for. Unchanged. |
| `--env '*'` stores tokens | Not a default. The comparison for `--resume` prints names only. |
