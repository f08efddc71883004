# A requeue with other search paths mixed two versions of a program

**Found by** a model that tested the Slurm script, and did not write it.

**How it showed.** A site changed the default version of a module between two allocations. Steps 1 to 8 ran with one version and the rest with the other, and the job exited with 0.

**Cause.** `run --resume` stores the search paths of its caller with an update, and every update of a stopped job released the pinned program.

**Fix.** An update that changes only the search paths of a job that awaits its requeue keeps the pin. Keeping the stored paths instead would break scripts that copy
their programs to a directory of the allocation.

**Test.** `test_requeue_with_other_search_paths_keeps_the_pin`.
