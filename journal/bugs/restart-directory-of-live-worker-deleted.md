# A worker deleted the restart directories of live workers

**Found by** two models that tested the Python and the C client, and wrote neither.

**How it showed.** After a cleaner had swept `TMPDIR` by age, the next worker that called `restart_path` deleted the
private directories of its neighbours. Their next write failed, and they restarted.

**Cause.** The proof that a directory was in use was a lock file beside it, which nothing ever touched. A missing lock
file was created again, locked, and taken as proof of a crash. By reading, the same happened at once in a `TMPDIR` that
machines share while their locks are local.

**Fix.** The handle holds a BSD lock on the directory itself, which systemd-tmpfiles respects too. Such a lock is local
to a kernel, so the name has the boot id, and a handle deletes only directories of its own boot.

**Cost.** The directories of a machine that lost power stay until `TMPDIR` is cleaned.

**Test.** `private_directory_is_kept_after_a_cleanup_and_if_it_is_of_another_machine`, in `tuplelog`.
