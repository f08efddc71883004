# Clients trusted a cluster file that any user could replace

**Found by** a model that tested the caveats of the manual, and did not write the code. `run` accepted files that were copied under umask 0.
Whoever replaces those chooses the cluster that gets the variables and the input of the job.

**Cause.** Only servers and agents checked modes.

**Fix.** `ClusterFile::load` refuses a cluster file, authority or credential that any user can write, rename, or has created in a directory such as
`/tmp`. The rule for nodes would have refused more, and nothing unsafe: a file of the user directly in `/tmp`, and open modes below a private home
directory.

A credential that every user can read still loads, with a warning. `ssh` refuses such a key, but here that would undo no disclosure, and a
`chmod -R a+r` of a project would fail a running job at its next recovery. Secrets in containers also have mode 0644 or 0444 by default.

**Cost.** One `stat` for each component of three paths, and their resolution, at each start of a client.

**Tests.** `client_refuses_exactly_the_files_that_any_user_can_replace`, and `test_run_refuses_a_cluster_file_that_any_user_can_write`. The test of the nodes had
asserted that a client accepts such a directory; the first of these replaces that line.
