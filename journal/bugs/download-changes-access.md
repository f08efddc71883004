# A download gave other users access to a file

**Found by** a model that read the code of downloads, and did not write it.

**How it showed.** `take_file` replaced a file of mode 0640 by one with that mode and the default group of the worker. Under `exec`, a new file had
the umask of `exec` instead of that of the script.

**Cause.** Only the mode was copied, and `exec` creates the file for its command.

**Fix.** `copy_access` gives every replacement, also that of `restore_file`, the group and the mode of the original. If the user is not in that group, the new group gets
the rights of other users. `exec` adopts the umask of the command during a download.

**Tests.** `test_replaced_file_is_readable_by_no_other_group` and `test_download_in_exec_has_the_umask_of_its_command`.
