# `run` showed nothing after an output file was truncated

**Found by** a model that tested unusual environments, and did not write the command.

**How it showed.** After a truncation, as by the `copytruncate` of logrotate, `run` showed none of the later lines.

**Cause.** The offset of a file never moved back.

**Fix.** A file that is shorter than its offset is read from its start, as by `tail -f`. Like that, `run` misses a
truncation if the file regains its length between two polls.

**Test.** `lines_after_a_truncation_of_the_output_file_are_shown`.
