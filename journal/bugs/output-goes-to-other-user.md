# An agent writes output into a directory that another user has created

**Found by** a model, as a limit of the check of `--output-dir` in `run`.

**How it shows.** The machine of an agent does not share the output directory with `run`. Another user creates that path first in a
directory such as `/tmp`, and can then read, remove or replace the output.

**Cause.** Only `run` checks the owner. An agent often runs as another user than the one who submits jobs, and the job does not store who that is.

**Fix.** `run` and `job update` store the id of the user who has chosen the directory, as a variable of the job, which needs no new format. The shim repeats the check, and
trusts that id too. The same check without it would refuse the submitter's own directory in `/scratch`.

**Cost.** A submitter with another id on the agents, and a directory of their own there, must override the variable. A job of an earlier release has none, and is not checked.

**Test.** `agent_refuses_an_output_directory_that_another_user_has_created`.
