# A branch did not continue as its original does

Found by two models that tested the operator's tools, and by one that read the code. None had written it.

**How it showed.** `sequence` started again at 0, so a program that uses it as a key repeated keys. The output went beside the cluster file
even if the original had `--output-dir` because its agents cannot write there. By reading: the hold of the copy ignored further handles, and
its suspension did not know which processes cooperate.

**Cause.** The copy was made of new processes, and got only the properties that someone had thought of.

**Fix.** A copied checkpoint has the last call of its original, with its hash. The commit of the job copies the owner of each further handle
and whether a process cooperates. The output goes under the directory of the original.

**Rejected.** Rewriting the manifest in that commit. The shards would see one checkpoint id with two sequence numbers, against R13.

**Cost.** None measured.

**Tests.** `branch_continues_the_sequence_and_the_output_directory_of_its_original`,
`branch_keeps_the_owner_of_a_further_handle_and_that_it_cooperates`.
