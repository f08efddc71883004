# A cluster file or a rendezvous directory that any user can write was accepted

**Found by** a model that read [the check of the cluster directory](cluster-directory-follows-umask.md). Another confirmed it with a real server.

**How it showed.** After `chmod o+w` on `server.toml` or `rendezvous`, a server started. Any user could then change the files that it
trusts, hide the servers, or delete the record that reveals an old copy.

**Cause.** Only the directory of the cluster file was checked.

**Fix.** Servers and agents also refuse a world-writable cluster file, authority, credential or client file. Servers check the rendezvous directory
as they do the cluster directory. Agents do not: they authenticate whatever they find there, and must start while its file system hangs.

**Cost.** Such a file or directory needs `chmod o-w` before the upgrade. Clients check nothing, as before, and the directory of a named file
is not checked if it is another one.

**Test.** `nodes_refuse_a_cluster_file_or_rendezvous_directory_that_any_user_can_write`.
