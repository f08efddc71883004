# Code that was generated below `TMPDIR` was pinned

**Found by** a model that tested unmodified models, and did not write the code.

**How it showed.** A worker generated `$TMPDIR/model-jit/kernel.py` with a timestamp. If an earlier run had left that directory, the first crash failed the job with `ProgramChanged`.

**Cause.** Only a directory that was newer than the OS process was exempt. A library also has a canonical path, which a `TMPDIR` with a symbolic link did not match.

**Fix.** A late file below `TMPDIR` is also exempt if it was written after the start, and its entry of `TMPDIR` has neither the working directory nor a file of the open.
Exempting all of `TMPDIR` would stop pinning a program that is installed there.

**Test.** `test_files_that_are_generated_in_an_old_directory_of_tmpdir_are_not_pinned`.
