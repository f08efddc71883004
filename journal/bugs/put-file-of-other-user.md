# `put_file` stored half of a file that another user was writing

**Found by** a model that tested the commands as an unprivileged user, and did not write them.

**How it showed.** A program of another user had written 5 of 10 MiB, and kept the file open. `tuple put --file` exited with 0.

**Cause.** A lease needs the owner of the file or `CAP_LEASE`, and `/proc/PID/fd` needs the right to trace that process.

**Fix, in part.** Without a lease, `put_file` waits until a file of another user has been unchanged for 1 s, and refuses one that changes. That finds a
running copy or download.

**What remains.** A writer that pauses for longer is not seen, like one on another machine. We know of no other interface that shows it to this user: `/proc/locks`
has only locks, inotify only later events, and `ETXTBSY` needs an executable file. Refusing every such file would refuse all shared input, and refusing recent ones
would fail correct programs for an arbitrary time.

**Cost.** Up to 1 s for a file that another user has just written.

**Tests.** `test_put_file_refuses_a_file_that_another_user_extends`. `test_put_file_refuses_an_idle_writer_of_another_user` is expected to fail.
