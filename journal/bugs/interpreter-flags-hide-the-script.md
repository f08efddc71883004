# An option of an interpreter leaves its script unpinned

**Found by** a model that tested the pins of `exec`, and did not write them.

**How it showed.** With `python3 -s`, `bash -em` or `perl -wI lib`, a script that was replaced during its job continued that job after a crash.

**Cause.** Python and the shells shared one list of the flags that give code, and `-I` of Perl took a value only alone.

**Fix.** Each interpreter has its own list, and `-I` may end a group of flags.

**Test.** `only_the_file_that_an_interpreter_runs_is_its_script`.
