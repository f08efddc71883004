# Other users could replace the files of a cluster

**Found by** a model that read the code of `init`, and by an earlier security review.

**How it showed.** Under umask 002, `init` and `local start` created directories that the whole group could write. A
member without a credential could replace the cluster files, or hide the servers. An existing cluster or data directory
with mode 0777 was accepted too.

**Cause.** The directories were created with mode 0777 less the umask, and only the owners of a path were checked. The
file `lock` of a data directory was readable, and whoever can open a file can hold its lock.

**Fix.** They get mode 0755 at most, and `lock` 0600. A cluster or data directory in which any user can replace files
is refused.

A second reading found two gaps. A *parent* with mode 0777 lets any user rename the directory and put another in its place. And a
directory with mode 1777 was accepted, although any user can add a `store.json` or a fence to it. Both are now refused, before anything is
created. A parent below a directory with mode 0700 is accepted, since no other user reaches it. So are `/tmp` as a parent, and `/dev/shm`
as `--rollback-marker-dir`.

A model that tested this fix found that a cluster directory with mode 0777 was still accepted. Only its creation was checked, so a later `chmod`,
a copy or an upgrade passed. Servers, agents and `credentials renew` now check the directory of their cluster file at each start
(`nodes_and_renewals_refuse_an_existing_directory_that_any_user_can_write_or_rename`). Clients do not, since a copy of `client.toml` in `/tmp` would
stop working. Nor is the owner checked there: one user may create a cluster that another runs.

**Rejected.** Changing the mode of an existing directory: `--data-dir` or `--dir` may name one that has other uses.
Refusing every directory that its group can write: with a group for each user, as on RHEL, that is every
directory. Project directories are shared with a group on purpose too, so a group that can write a parent or a cluster directory stays trusted.
Only a data directory or a backup, which is created with mode 0700, is refused for a group that has not the id of the user
(`private_directory_that_a_shared_group_can_write_is_refused`).

**Cost.** A directory with mode 0777 or 1777, or a parent with mode 0777, needs `chmod o-w` before the upgrade.

**Tests.** `directory_that_any_user_can_write_is_refused`, `directory_that_any_user_can_rename_is_refused_before_it_is_created` and
`directory_in_which_any_user_can_create_files_is_refused_unless_it_may_be_shared` in `tuplelog-transport`, and
`no_umask_lets_another_user_write_to_a_cluster_directory`.
