# `restore_file` overwrote a shared initial file

**Found by** a model that read the code of restart files, and did not write it.

**How it showed.** A script runs `ln -sf /shared/initial.nc restart.nc` before a model that replaces the link by its own file. After a crash the
link is back, and the restore wrote the checkpoint over the shared file.

**Cause.** A restore follows links, and the first one, which had no checkpoint, had recorded the process as the owner of the target.

**Fix.** A file that is older than the link to it has not been written through that link. The process does not become its owner, and a restore of other
contents replaces the link, with a warning.

**Rejected or wrong.** The first fix refused such a restore. A tester showed that this failed every successor of a model that points `latest` to each complete
file, because that link is newer than its file too. The two cannot be told apart, and I took replacing the link to be right for both. A second tester showed a wrong result for a model that rewrites one file, renews the link, and reads
the file by its own name. So a checkpoint makes the process the owner of a file that was modified after the open. The price of replacing the link is that a link to a scratch
file system is lost, if the script makes it anew and the process does not own its target. A standby or a replay is still refused, because no lock covers the link.

**What remains.** Such a model still reads its later file if the lock file that names the owner is gone. A process that restores a checkpoint with the very contents of that file becomes its owner. `restore_directory` has no such check, because the time of a directory says nothing of its files.

An extended attribute with the owner, on the file itself, was tried on its own. It outlasted a write in place, but neither a rename over the file nor its recreation. And `cp -a` copied it, so a restore
would overwrite a shared input that was made from a restart file. A refusal without a lock file would hit the first script on each new local disk.

Without any record, both scripts leave a link that is newer than a file with other contents. Left to try: a flag in the checkpoint that the process has written the target. The checkpoint of a file is only its
bytes, which older releases restore, so that needs a new format. `test_restore_writes_through_a_renewed_link_without_its_lock_file` is expected to fail.

**Test.** `restore_never_replaces_an_input_that_its_path_links_to`, `test_restore_replaces_a_link_to_a_newer_restart_file` and `test_restore_writes_through_a_link_that_the_program_renews`.
