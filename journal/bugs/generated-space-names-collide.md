# Two jobs got the same new space

**Found by** a model that tested the limits of the command, and did not write it.

**How it showed.** A sweep submitted 16 jobs at a time without `--space`. Within 600 jobs, two read each other's tuples, and all exited with 0.

**Cause.** The name had the second and 16 random bits, and a submission accepts a space that exists.

**Fix.** One function generates the names of spaces and of output directories, with 64 bits from the operating system. A refusal by the control
shard would be a proof instead of a probability, but needs a new request, which a cluster refuses until its upgrade is finished. At 10,000
submissions in every second of a month, the chance of one collision is 7e-6; at 100 it is 7e-10.

**Cost.** The names are 12 characters longer.

**Test.** `names_of_simultaneous_submissions_differ` draws 500,000 names, of which 32 bits would repeat about 29.
