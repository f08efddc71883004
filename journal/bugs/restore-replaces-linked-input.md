# `restore_file` overwrote a shared initial file

**Found by** a model that read the code of restart files, and did not write it.

**How it showed.** A script runs `ln -sf /shared/initial.nc restart.nc` before a model that replaces the link by its own file. After a crash the
link is back, and the restore wrote the checkpoint over the shared file.

**Cause.** A restore follows links, and the first one, which had no checkpoint, had recorded the process as the owner of the target.

**Fix.** A file that is older than the link to it has not been written through that link. The process does not become its owner, and a restore refuses to
replace it with other contents. Replacing the link instead would leave a stale file where a link to a scratch file system is meant to stay.

**What remains.** A process that restores a checkpoint with the very contents of that file becomes its owner. `restore_directory` has no such check, because the time of a directory says nothing of its files.

**Test.** `restore_never_replaces_an_input_that_its_path_links_to`.
