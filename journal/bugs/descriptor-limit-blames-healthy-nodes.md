# A worker at its own `ulimit -n` hangs in silence, and healthy nodes are blamed

**Found by** a model that tested the C and Fortran libraries, and did not write them.

**How it showed.** A worker opened 100 streams with a limit of 1,024 descriptors. It blocked without a warning. `status` said that its agent could not reach the servers, servers were evicted,
and in 2 of 8 runs the worker was moved, and hung again.

**Causes.** `EMFILE` was an ordinary failed connection, which the worker reported as a broken link. And the warning of a blocked call was written to a duplicate of standard error, which needs a descriptor.
The second cause showed only after the first was fixed.

**Fix.** `ConnectError::OwnDescriptorLimit` takes the path of a server at its limit: the link is ignored, the stall is not reported, and the warning names the limit. A discovery that finds no server checks the limit too.
Warnings go to descriptor 2 itself. The call continues as soon as the program closes files.

**Test.** `test_worker_at_its_descriptor_limit_names_it_and_blames_nobody`.
