# A restored job needed the path of the original cluster

**Found by** a model that tested the operator's tools, and did not write them.

**How it showed.** A backup was restored where the old path could not be created. The job resumed, and no worker ever
started, because none could open its output file. No command could change that directory.

**Cause.** The default output directory is inside the cluster directory, but is stored as an absolute path.

**Fix.** Each shim and each command that reads output uses the default directory beside its own cluster file, if it
exists there. The stored path stays. `job update --output-dir` changes any other.

**Failed attempt.** `job resume` stored the path that it had found. A model that tested the fix, and did not write it,
resumed on a login node with another mount point. The agents could not create that path, and the job failed. A client
cannot tell a move from another mount point, so its result must not leave its machine.

**Rejected.** Storing a relative path. It does not help the jobs of earlier releases, and an agent's cluster file need
not be beside the client's.

**Cost.** An update changes the output directory only in control format 4. `job list` shows the original path of a
restored job. Agents whose cluster file is not in the restored directory need `job update --output-dir`.

**Tests.** `restored_job_writes_its_output_to_the_restored_directory_or_to_that_of_an_update` and
`resume_with_another_path_of_the_cluster_directory_keeps_the_output_directory`.
