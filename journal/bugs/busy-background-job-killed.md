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
| Wait for a sleep that ends soon | A short watchdog would act. |

No rule can serve both. `(sleep 25; echo "$text" > status) &` is late work in one script, and in another a watchdog that reports a timeout, which by the manual is killed. The two
have the same code and make the same system calls. Only a declaration, or a break of that rule of the manual, is left to try.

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

**Test.** `test_background_upload_on_a_half_closed_socket_is_not_killed`.

## A sender that awaits a reply

**Found by** the same tester. A sender with under 16 KiB in its queue, such as `curl -T` or `scp` at the end of its upload, was killed if the reply took 2 s.

**Fix.** A process *may await a reply* if it has a TCP connection, and a thread whose `wchan` is no sleep, futex, pipe or wait for a child. `exec` waits 60 s in total for such processes, and
restarts the progress timeout meanwhile.

| Rejected, by reasoning | Reason |
|---|---|
| Count only a connection whose last data was sent | TLS sends session tickets after the request, and ssh adjusts its window. |
| Fail the worker after those 60 s | `ssh -N -L`, a master of `ControlPersist` and `tail -f log \| nc` block in the same way, and may be left. |

**What remains.** A later reply, or one over a Unix or UDP socket. `test_background_sender_gets_a_late_reply` is expected to fail.

**Cost.** A script that leaves such a tunnel finishes after 62 s instead of 2 s.

**Tests.** `test_background_sender_that_awaits_a_reply_is_not_killed` and `test_script_that_leaves_a_tunnel_finishes_within_its_progress_timeout`.

## A job without its variables

**Found by** a model that tested the clients, and did not write them. A busy job under `env -i`, or one that had set its title, was killed at once, without a notice.

**Cause.** `exec` found the processes of its script by a variable in `/proc/PID/environ`.

**Fix.** An orphan of the worker that is younger than `exec` also counts if it shows none of the worker's variables. One with the variables of the worker, but not those of `exec`, belongs to a wrapper.
Making `exec` a subreaper would be exact, but it would then have to reap every orphan of a long script.

**What remains.** In a container with its own PID namespace, `exec` sees no shim, and has only the variable. So does a job that removes only `TUPLELOG_EXEC_SOCKET`.

**Tests.** `test_busy_background_job_without_its_variables_is_not_killed` and `test_exec_does_not_wait_for_a_busy_orphan_of_its_wrapper`.
