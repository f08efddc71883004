# A successor took final restart files for initial ones, because their record was gone

**Found by** three models that tested the [initial state](../restart-state.md#the-initial-state), and did not write it.

**How it showed.** A model without a checkpoint applied its run twice, with exit code 0.

| Trigger | Cause | Fix |
|---|---|---|
| Its wrapper fails in a later stage, or its machine is lost before it reports the exit. | The program deleted the record at its exit with 0, which does not yet finish the worker. | Without a checkpoint, it deletes only a record that the files still match. A successor would write the same one. |
| The model deletes and recreates the directory of its restart file. | The record was in that directory. | A record of initial files is in the working directory if that contains the path, and otherwise one level higher. It stays on the same file system. |
| Its job is resumed in a cluster that was restored from a backup. | The name of the record depended on the id of the cluster. | Only its contents do. A first incarnation deletes the record of another cluster. |

A further tester found that two right programs were then refused after one crash:

| Program | Fix |
|---|---|
| Its setup recreates the directory, with a timestamp in the initial file. | A record is deleted if the directory is newer than both the record and the launch of this incarnation. |
| A job of a new cluster has the names of an earlier one, and is killed before its first restore. | A record that stays after exit code 0 is renamed, so that only its own cluster finds it. That of a cancelled job still refuses such a job. |

**Rejected.** A deletion by the shim still precedes the report. A record in the directory of the agent is not seen by a successor on another machine.

**What remains.** A model that deletes two levels of directories outside its working directory loses the record.

**Cost.** A worker without a checkpoint reads its initial files again at its exit, and leaves a file of 24 bytes if it has changed them.

**Tests.** `test_worker_whose_exit_is_lost_repeats_no_step`, `test_record_of_initial_files_belongs_to_a_restored_cluster_but_to_no_new_one` and `test_successor_accepts_only_a_parent_that_its_own_setup_has_recreated`.
