# After an upgrade from 0.1.0, an outside process failed a job with a new command

**Found by** a model that tested upgrades, and did not write the code.

**How it showed.** A job was suspended under 0.1.0 beside an unfinished outside process, and resumed with another path of its interpreter. It failed
as a divergence, because it did not replay that process.

**Cause.** The migration [presumes](upgrade-blames-worker-for-outside-process.md) that each such process is a handle of the first worker. The hold of a
new command gave up on no handle, not even a presumed one.

**Fix.** It gives up on a process that was last opened in format 1 or 2, after 30 s, as 0.3.0 did. Format 3 records the job of a handle, so that one
is still required. Only format 5 applies the rule.

**Cost.** If a true handle of format 1 or 2 is opened more than 30 s late, a new command can log calls before that log is checked, as in 0.3.0. Nothing
that those formats store tells it from an outside process.

**Test.** `new_command_must_replay_every_handle_but_a_presumed_one_of_format_2`.
