# The Python client

## One wheel with a module and a command

A Python user should need one `pip install`. Maturin builds an extension module or a binary, not both.

| Option | Problem |
|---|---|
| Link the command into the module | Servers and agents become Python processes, and the command starts itself through `current_exe`, which would be the interpreter. |
| A build backend that wraps maturin | `maturin build` bypasses it and makes a wheel without the command. |
| A second package for the command | `pip install git+URL` of one repository no longer suffices. |
| A build script that runs a second Cargo, and an `out-dir` include (chosen) | The dependencies of the client compile twice. |

Only the last was built. `pip install git+file://...` took 2 min 11 s and 18 CPU minutes on the shared
32-core machine, and the wheel is 10.7 MB. The entry point `exec`s the binary; `tuplelog --version` took
64 ms. A source distribution would lack the sources of the command, so install from git or from a wheel.

CI does not build the wheel, which would be a second full build. It tests the module and the command of
the workspace build. The wheel and the git install were each checked outside the checkout, with
the example that kills a worker.

## Warnings without a deadlock

The obvious bridge calls `logging` from the `tracing` subscriber. But the client warns while it holds the
session lock, possibly on its background thread, and `is_checkpoint_due` takes that lock with the GIL
held. So warnings are queued, and logged by a calling thread: before each call, and every 100 ms while
one waits. For the same reason a borrowed array is kept alive by a `memoryview` object and not by a
`PyBuffer`, whose destructor waits for the GIL.

## Copies

`put` reads `bytes` and contiguous arrays in place, so it makes only the copy that encoding makes in Rust
too. The exception is a generator passed to `put_many`: it may refill one array for every item, which
would silently put the last contents each time, so its arrays are copied.

`take` copies once. A view of the network buffer would be read-only, and aligned or not depending on the
lengths of the fields before it.

## Latency against Rust

One process alternates a put and a take on a local cluster of 3 servers; release builds, blocking
clients. Blocks of 20 pairs (1 KB) or 3 pairs (4 MB) alternate between the languages in random order. Each
figure is the median of one run, of 600 or 36 pairs. The 32-core machine was at load 76-96, so the times
are several times their unloaded values, which flatters the ratios.

| Size | Allocator | Rust, ms per pair | Python `bytes` / Rust | Python array / Rust |
|---|---|---|---|---|
| 1 KB | default | 5.5, 4.8, 4.2 | 0.92, 0.95, 0.81 | 1.02, 1.00, 1.01 |
| 1 KB | glibc keeps freed memory | 2.3, 2.0, 1.9 | 0.98, 1.00, 1.01 | 1.03, 1.11, 1.10 |
| 4 MB | default | 79, 38, 35 | 1.04, 1.10, 1.12 | 0.89, 1.19, 1.16 |
| 4 MB | glibc keeps freed memory | 31, 29, 24 | 0.95, 1.00, 1.07 | 0.85, 0.96, 1.08 |

The target is 1.10. Several runs miss it and the noise is as large as the margin, so it is not shown to be
met; measure again on an idle machine. The second allocator setting is `MALLOC_MMAP_THRESHOLD_=33554432
MALLOC_TRIM_THRESHOLD_=268435456`. It hints that page faults on fresh 4 MB buffers matter, but the load
also fell between the two sets.

A first measurement ran the languages in a fixed order, Rust first. It gave 1.02-1.15 at 1 KB and showed
Python 16-26% faster at 4 MB, which did not survive a random order.

On an idle 32-core machine, with `bindings/latency/measure`, arrays took 1.103 times as long as in Rust at 1 KB (the median
of eight runs; 0.97 to 1.25 run by run), and 0.85 times at 4 MB (five runs). So 1 KB is on the edge of the target.
