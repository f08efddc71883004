# With spares, a Bash wrapper gave every member the seed of member 0

**Found by** a model that tested the caveats of the manual, and did not write the code.

**How it showed.** `$((1000 + TUPLELOG_RANK))` was 1000 in all four members, and the job exited with 0.

**Cause.** The placeholder `unknown-until-open` is a valid expression of Bash: three unset variables and two subtractions.

**Fix.** It is `unknown.until.open`, a syntax error. Angle brackets would be redirections wherever a launcher passes the variable through a shell. No text makes `atoi` fail.

For `atoi`, the last of these was tried, and the others were rejected by reasoning.

| Option | Reason |
|---|---|
| Unset the variable | `text ? atoi(text) : 0`, and every default of a shell or of Python, then give rank 0. |
| A text that starts with a negative number | All workers still get one rank. |
| Export a `getenv` that waits for the assignment | A prototype library gave the right rank to C and to gfortran. Python's `os.environ`, which the test reads, kept the placeholder, and `awk` and `printf %d` in a wrapper still gave 0. It would also replace a function that allocators and sanitizers call before `main`. |

**Test.** `test_rank_of_a_spare_is_no_number_for_a_shell` in `bindings/python/tests/test_spares.py`.

## A program that names the variable

**Fix.** No placeholder is safe for a program that reads it, so such a program gets none. Before it starts a command with the placeholder, the shim searches the words of the command, the files that
they name and the program files for `TUPLELOG_RANK` and `TUPLELOG_SIZE`. After a match, a worker starts with the true values, and a spare exits before its program starts.
A refusal would fail a right program that only prints the variable. Dropping the spares at the submission would make `run --resume` differ from a stored job.

**A regression.** The first version recognized `tuplelog exec` only as the first word, so `env X=1 tuplelog exec` lost its spares. A model that tested the change found that. My repair searched only the words before it, and a second reader showed that a wrapper script then got the placeholder from its
program file, or by expanding its arguments. Now only `env`, `nice` and `numactl` may precede it.

**What remains.** A library, a module, or a model that a script starts and that is no `--program-file`; and an executable with a static client, which has those names itself.
`test_atoi_in_an_undeclared_model_gives_no_two_workers_one_rank` is expected to fail. A search of the pinned files by the client at its open, followed by a new start with the true values, is left to try.

**Cost.** A right program that only prints the variable loses its spares, so its recovery includes its start; two tests were such programs. So does one whose docstring names it, which `test_docstring_that_names_the_rank_variable_keeps_the_spares` shows. Each start in a group with spares reads those files:
256 KiB of a script, and up to 64 MiB of an executable.

**Tests.** `tools/testbed/regressions/test_spare_ranks.py`.
