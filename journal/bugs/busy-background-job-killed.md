# `exec` killed a background job that was still compressing or copying a result

**Found by** a model that tested the [first fix](exec-drops-background-command.md), and did not write it.

**How it showed.** A script left `(gzip history; tuplelog publish ...) &` without `wait`. If that took over 20 s, or waited for a disk or a network for 2 s, the job exited with 0 and without the file.

**Cause.** `exec` waited for 20 s at most, and only for processes whose main thread was runnable.

**Fix.** A process is busy if any thread is runnable or waits for a disk, or if it has transferred 16 KiB since the last scan or has that much unsent in a TCP socket. Only idle time counts toward the 2 s and the 20 s. After 10 minutes of
work the worker fails. `exec` names the idle processes that it kills.

A further tester found that a monitor whose TCP peer had stopped reading then failed its worker after those 10 minutes. A send queue now counts only until it has not shrunk for 20 s.

**What remains.** `(sleep 60; tuplelog publish ...) &` and `(sleep 60; date >> log) &` make the same system calls until the sleep ends, and a monitor may sleep for any time. Under `strace -f`, both had made the same 173 calls by the middle of their sleep. So each rule fails one of them:

| Rule | Result |
|---|---|
| Fail for any process that is left | It fails each script that leaves a monitor, as the manual and batch systems allow, at the end of its whole run. |
| Wait for all | Such a script never ends. |
| End the sleep, and see what follows | A watchdog such as `(sleep 86400; scancel ...) &` would act. |

`test_late_background_publish_is_not_lost` is expected to fail.

**Cost.** A script that leaves a process which never sleeps now fails, and must kill it.

**Tests.** `test_worker_does_not_finish_before_a_busy_background_job`, `test_worker_waits_for_a_background_upload_unless_its_receiver_has_stopped` and
`test_script_that_leaves_a_monitor_in_the_background_finishes`.

## Slow uploads

**Found by** another tester. An upload to a reader of 100 kB/s was killed after about 25 s, and the job exited with 0.

**Cause.** A blocked sender refills its queue between two scans, so that never seemed to shrink.

**Fix.** A queue also advances if its peer has acknowledged more bytes, which sock_diag(7) tells any user. `pidfd_getfd` would need the right to trace the process. Without that interface, or
for a socket in another network namespace, only the length counts, as before.

**Cost.** One netlink request for each TCP socket at each scan, only after the script has exited. A monitor that keeps a full queue to a slow reader now fails its worker after 10 minutes, like one with a fast reader.

**Test.** `test_slow_background_upload_is_not_killed`.

## Half-closed connections

**Found by** a tester of that fix. An upload was killed after 2 s, and the job exited with 0, if either end had called `shutdown`, as `nc -N` does.

**Cause.** Only a socket in the state ESTABLISHED counted, but one in CLOSE_WAIT, FIN_WAIT1, CLOSING or LAST_ACK still sends its queue.

**Fix.** Every socket but a listener counts. The limit of 20 s for a stalled queue applies to all of them.

**What remains.** A sender whose queue is under 16 KiB, and which waits for a reply, sleeps like a monitor.

**Test.** `test_background_upload_on_a_half_closed_socket_is_not_killed`.
