# A restored job wrote its output into the original cluster

**Found by** a model that tested the operator's tools, and did not write them.

**How it showed.** A branch that had never run was resumed in a restored cluster. Its output appeared in `job logs` of the original. Where that path could not be created, the job failed.

**Cause.** The default directory [moved](restored-job-needs-old-output-path.md) only if it existed at the new place, and only the first worker creates it.

**Fix.** It also moves if the stored path is beside the files of another cluster, or is beside none and cannot be created.

**Failed attempt.** The second rule at first went by the form of the path alone, and so hid an unusable `--output-dir`.
`faults_of_the_machine_are_reported_apart_from_those_of_the_command` showed that.

**Rejected.** Moving every such path in a restored cluster. One from `--output-dir` can have the same form.

**What remains.** If the original is gone and its path can be created, such a job writes there, and `job logs` finds that.

**Test.** `test_job_that_has_not_started_writes_its_output_to_the_restored_cluster`.
