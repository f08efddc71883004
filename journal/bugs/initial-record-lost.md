# A successor took final restart files for initial ones, because their record was gone

**Found by** three models that tested the [initial state](../restart-state.md#the-initial-state), and did not write it.

**How it showed.** A model without a checkpoint applied its run twice, with exit code 0.

| Trigger | Cause | Fix |
|---|---|---|
| Its wrapper fails in a later stage, or its machine is lost before it reports the exit. | The program deleted the record at its exit with 0, which does not yet finish the worker. | Without a checkpoint, it deletes only a record that the files still match. A successor would write the same one. |
| The model deletes and recreates the directory of its restart file. | The record was in that directory. | A record of initial files is in the working directory if that contains the path, and otherwise one level higher. It stays on the same file system. |
| Its job is resumed in a cluster that was restored from a backup. | The name of the record depended on the id of the cluster. | Only its contents do. A first incarnation deletes the record of another cluster. |

**Rejected.** A deletion by the shim still precedes the report. A record in the directory of the agent is not seen by a successor on another machine.

**Failed attempts.** A further tester found that two right programs are now refused after one crash, which release 0.10.0 recovered. Both repairs were reverted, because the next tester
showed that each applies a run twice again. A refusal names the record that the user must delete, and a wrong result is silent.

| Refused program | Reverted repair | Wrong result |
|---|---|---|
| Its setup recreates the directory, with a timestamp in the initial file. | Delete the record if the directory is newer than both the record and the launch of this incarnation. | The setup copies the changed file into the new directory, which cannot be told from a generated one. Or a warm standby is launched before its original recreates the directory. |
| A job of a new cluster has the names of an earlier one whose record has stayed, and is killed before its first restore. | Rename the record at exit code 0, so that only its own cluster finds it. | A wrapper fails the job, which is resumed in a restored cluster. A client knows no id that a restored cluster shares with its original and a new one lacks. |

**What remains.** Those two refusals: `test_successor_accepts_a_timestamp_in_the_initial_file_of_its_setup` and `test_record_of_a_finished_job_refuses_no_job_of_a_later_cluster` are expected to fail.
A model that deletes two levels of directories outside its working directory loses the record.

**Cost.** A worker without a checkpoint reads its initial files again at its exit, and leaves a file of 24 bytes if it has changed them.

**Tests.** `test_worker_whose_exit_is_lost_repeats_no_step`, `test_record_of_initial_files_belongs_to_a_restored_cluster_but_to_no_new_one` and `test_successor_is_refused_the_files_in_a_recreated_parent`.
The reverted repairs fail `test_setup_that_recreates_the_parent_repeats_no_step`, `test_spare_is_refused_a_parent_that_was_recreated_after_its_launch` and `test_restored_cluster_repeats_no_step_of_a_program_that_has_exited`.
