# Other users could replace the files of a cluster

**Found by** a model that read the code of `init`, and by an earlier security review.

**How it showed.** Under umask 002, `init` and `local start` created directories that the whole group could write. A
member without a credential could replace the cluster files, or hide the servers. An existing cluster or data directory
with mode 0777 was accepted too.

**Cause.** The directories were created with mode 0777 less the umask, and only the owners of a path were checked. The
file `lock` of a data directory was readable, and whoever can open a file can hold its lock.

**Fix.** They get mode 0755 at most, and `lock` 0600. A cluster or data directory in which any user can replace files
is refused.

**Rejected.** Changing the mode of an existing directory: `--data-dir` or `--dir` may name one that has other uses.
Refusing an existing directory that its group can write: with a group for each user, as on RHEL, that is every
directory.

**Cost.** A directory with mode 0777 needs `chmod o-w` before the upgrade.

**Tests.** `directory_that_any_user_can_write_is_refused` in `tuplelog-transport`, and
`no_umask_lets_another_user_write_to_a_cluster_directory`.
