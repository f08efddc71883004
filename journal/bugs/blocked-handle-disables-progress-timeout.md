# A blocked further handle disables the progress timeout

**Found by** a model that tested the fix for [further handles](further-handles-without-owner.md), and did not write the code.

**How it showed.** The main thread hung while a listener waited in `take` on its own handle. With a timeout of 5 s, the worker was
not replaced in 60 s. 0.2.0 replaces it, so that fix caused this.

**Cause.** The monitor kills a worker only if its own and its newest further call are both idle, and a blocked call is never idle.

**Open, because no rule is right for both of these programs.** In each, the main thread makes one call and then sleeps, while a second
thread waits in `take` on a further handle.

| Program | The main thread | Right outcome |
|---|---|---|
| The script | has hung, and the second thread listens for a stop | replace the worker |
| A consumer | sleeps until the second thread has got its task, which takes hours | keep the worker |

They send the same requests and renewals, and make the same system calls. So a rule that replaces the first also kills the second, a
healthy survivor, and fails its job after `--max-failures` waits. The manual promises that time in a blocked call does not count.

| Considered | Why it fails |
|---|---|
| Excuse a wait only if the worker's own handle has made no call | The consumer may announce itself with one put. |
| Excuse it only if the main thread waits on a futex, as in `join` | A deadlock does so too, and the consumer may poll with `sleep`. |
| Excuse it only in the thread that last used the worker's own handle | It kills every main thread that joins. |

Only the program can say which handle is auxiliary, which needs a new option of `open`. Until then, a listener that polls or waits disables
the timeout, and `status` with `process restart` is the remedy.

**Test.** `test_hung_stream_is_restarted_beside_a_blocked_one`,
expected to fail.
