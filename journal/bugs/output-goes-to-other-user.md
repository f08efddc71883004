# An agent writes output into a directory that another user has created

**Found by** a model, as a limit of the check of `--output-dir` in `run`.

**How it shows.** The machine of an agent does not share the output directory with `run`. Another user creates that path first in a
directory such as `/tmp`, and can then read, remove or replace the output.

**Cause.** Only `run` checks the owner. An agent often runs as another user than the one who submits jobs, and the job does not store who that is.

**Not fixed.** The same check in the agent was rejected, by reasoning: it would refuse the submitter's own directory in `/tmp` or `/scratch`,
and so fail jobs that work. A fix needs the submitter's user id in the job, and equal ids on all machines.

**Test.** `tools/known_issues/output_goes_to_other_user.py` is expected to fail.
