# `run --resume` ran with a variable that it did not name

Found by a model that investigated an observation of another model.

**How it showed.** A job had `--env VISCOSITY=5`. The same command without it resumed the job with that value, and said nothing.

**Cause.** The comparison walked only the requested variables.

**Fix.** A stored variable that the command neither sets nor selects with a pattern is a conflict. Patterns and search paths are exempt, because
what they select varies between allocations.

**Cost.** After `job update --env`, the command of `run --resume` must name that variable too.

**Test.** `resume_is_refused_without_a_variable_of_the_job_unless_a_pattern_selects_that`.
