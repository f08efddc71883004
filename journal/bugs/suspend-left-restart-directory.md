# A suspension in C or Fortran left its restart directory

Found by a model that tested the C and Fortran clients, and did not write them.

**How it showed.** After `tuplelog_suspend_file`, the directory of `tuplelog_restart_path` stayed in `TMPDIR`, with the whole
restart file.

**Cause.** The directory is deleted with the handle, and a suspension calls `exit` without dropping that.

**Fix.** All three suspensions release the restart files before the exit. They do not free the handle, because an exit
handler may still close it.

**Cost.** None.

**Test.** `suspend_deletes_the_restart_directory` in `bindings/c/tests/installed/host_program.rs`.
