# With spares, a Bash wrapper gave every member the seed of member 0

**Found by** a model that tested the caveats of the manual, and did not write the code.

**How it showed.** `$((1000 + TUPLELOG_RANK))` was 1000 in all four members, and the job exited with 0.

**Cause.** The placeholder `unknown-until-open` is a valid expression of Bash: three unset variables and two subtractions.

**Fix.** It is `unknown.until.open`, a syntax error. Angle brackets would be redirections wherever a launcher passes the variable through a shell. No text makes `atoi` fail.

**What remains.** The last of these was tried, and the others were rejected by reasoning, so `test_atoi_gives_no_two_workers_one_rank` is expected to fail.

| Option | Reason |
|---|---|
| Unset the variable | `text ? atoi(text) : 0`, and every default of a shell or of Python, then give rank 0. |
| A text that starts with a negative number | All workers still get one rank. |
| Export a `getenv` that waits for the assignment | A prototype library gave the right rank to C and to gfortran. Python's `os.environ`, which the test reads, kept the placeholder, and `awk` and `printf %d` in a wrapper still gave 0. It would also replace a function that allocators and sanitizers call before `main`. |

**Test.** `test_rank_of_a_spare_is_no_number_for_a_shell` in `bindings/python/tests/test_spares.py`.
