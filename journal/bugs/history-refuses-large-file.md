# The file of a killed `tuple take --file` could not be retrieved

**Found by** a model that read the code of the commands, and did not write it.

**How it showed.** The log of the command has the only copy, and `process history` prints that. It refused a file above 4 GiB, and needed several
times the size of a smaller one in memory.

**Cause.** It loaded each match whole, and built its whole output as a string.

**Fix.** It formats a placeholder instead of a large last field of bytes, and streams the chunks in its place.

**Test.** `test_history_streams_a_taken_file` limits the memory for a file of 64 MiB.
