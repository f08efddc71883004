# A cleaner of /tmp disabled every agent, and let another user take its directory

**Found by** two models that tested the guards and unusual environments, and wrote neither.

**How it showed.** The manual put the directory of an agent in `/tmp`, where nothing changes while no worker restarts.
After systemd-tmpfiles had swept it, every start failed for good, and the exit status of a running worker was lost. A
local user could then create the path, read the variables of a job, and receive its checkpoints. By reading, that user
could also have chosen the command of a shim.

**Cause.** The directory was created and checked once, and then used by path.

**Fix.**

- The agent keeps its directories open, and reaches every file through those descriptors. It also keeps the record and
  the FIFO of each worker open. Records have mode 0600.
- It holds a BSD lock on each directory, which systemd-tmpfiles respects (read in its `dir_cleanup`), and renews the
  times of all files each minute for other cleaners.
- Each second and before each start, it creates again what is missing: the directories, the lock, its id and its socket.
  A directory of another user is refused, as at the start.
- A worker checks the user at the other end of the socket.

**Rejected.** Only locking the directory: systemd-tmpfiles does not check the lock of the directory that a rule names,
and other cleaners check none. Trusting only the worker's own user id: a worker in a container may be root, so the owner
of its cluster file counts too.

**Cost.** Four descriptors, two more for each worker, and about 13 calls of `stat` each second. The FIFO of a running
shim cannot be linked again. So if the directory was deleted outright and the agent then crashed, its successor
restarted those workers, until [a later fix](agent-forgets-unlinked-workers.md). If another user takes the path after such a deletion, that machine starts no worker.

**Tests.** `cleanup_of_the_data_directory_stops_no_recovery_and_hides_no_exit`; in `tuplelog-agent`,
`deleted_directory_is_restored_and_locked_against_cleaners` and
`directory_that_replaces_a_deleted_one_is_not_used_if_others_can_write_to_it`; in `tuplelog`,
`socket_of_another_user_is_refused`.
