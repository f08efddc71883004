# `process replay` succeeded without replaying the process

**Found by** a model that tested the commands of an operator, and did not write them.

**How it showed.** A changed program exited with "the program repeated every logged call", although its 20 puts differed from the log.

**Cause.** Every handle wrote the same line to the result file at the end of its log. A further handle with an empty log got there first,
and its `ReplayComplete` ended the program.

**Fix.** Only the handle of the named process writes that line. An error of any handle still fails the command.

**Test.** `handles::replay_that_only_a_further_handle_completes_fails` in the tests of the command.
