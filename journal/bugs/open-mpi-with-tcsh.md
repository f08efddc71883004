# Open MPI started no gang for an account with tcsh

**Found by** a model that tested the reported use cases, and did not write the code.

**How it showed.** `/bin/sh: 1: Syntax error: word unexpected`, and no rank ran.

**Cause.** Open MPI writes the command of its daemon for the login shell of the account. The launch command always runs `sh`.

**Fix.** The agents set `assume_same_shell` to 0, so Open MPI asks with `echo $SHELL`. The launch command answers that itself with `/bin/bash`: for `sh`, Open MPI would
also read `./.profile`. Running the login shell was rejected, because the commands of scripts and the prologue are those of `sh`.

**Tests.** `test_open_mpi_starts_a_gang_for_an_account_with_tcsh` needs `OPEN_MPI_PREFIX`, and passes with the builds of conda-forge of Open MPI 4 and 5.
`test_launch_command_tells_open_mpi_the_syntax_of_its_commands` runs in CI.
