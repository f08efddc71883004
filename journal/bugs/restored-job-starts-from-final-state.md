# A restored job started a worker from the final state of its original

**Found by** a model that tested the operator's tools, and did not write them.

**How it showed.** An ensemble had more members than slots, and each updated its initial state in place. A backup was made before member 1 had started, and the original then finished.
In the restored cluster, member 1 applied its run a second time, with exit code 0.

**Cause.** A backup has no files of the program. `exec` accepted the state of any finished process, because a new cluster may continue from that, also with the same names.

**Fix, of `exec`.** It refuses the state of a finished process with its own space and name, if its job has an event that is older than both the owner file and the cluster file. Only a restored cluster has
a job that is older than itself. In a new one, the job is newer than at least one of the two files, unless both are written after its submission.

**Rejected.** The time of the owner file alone: a wrapper may copy the previous run after the submission. A token of the job in the owner file: older releases would take its process for unfinished.

**What remains.** `restore_file` and `restore_directory` delete their record of the initial files at the first durable checkpoint, so the restored process finds no trace of its original. A fix is left to try: keep a record
of each process that has updated its initial files, and compare it with the events in the same way. That leaves a file for each such process. By reading, a branch in the directory of its original also starts
such a worker from the final state. `test_restored_job_starts_a_pending_worker_from_its_initial_file` is expected to fail.

**Cost.** Three queries of the control shard at a first start from the final state of a process with the same names. A restored job is also refused the final state of an earlier run with its names, if the owner file has been copied without its time. The error names the file to delete.

**Tests.** `test_restored_job_refuses_the_final_state_of_its_original` and `test_new_cluster_continues_from_a_final_state_with_the_same_names`.
