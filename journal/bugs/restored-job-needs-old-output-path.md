# A restored job needed the path of the original cluster

**Found by** a model that tested the operator's tools, and did not write them.

**How it showed.** A backup was restored where the old path could not be created. The job resumed, and no worker ever
started, because none could open its output file. No command could change that directory.

**Cause.** The default output directory is inside the cluster directory, but is stored as an absolute path.

**Fix.** `job resume` and `run --resume` update the job if its default directory is found beside the present cluster
file. `job update --output-dir` changes any other.

**Rejected.** Storing a relative path. It does not help the jobs of earlier releases, and an agent's cluster file need
not be beside the client's.

**Cost.** An update changes the output directory only in control format 4.

**Test.** `restored_job_writes_its_output_to_the_restored_directory_or_to_that_of_an_update`.
