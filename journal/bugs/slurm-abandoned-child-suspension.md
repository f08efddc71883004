# The Slurm script did not retry the abandoned suspension of a child job

**Found by** a model that tested the Slurm script on a real Slurm, and did not write it.

**How it showed.** After the parent had finished, SIGUSR1 suspended one child job. The cluster abandoned the suspension of another, which then waited
for the first until the time limit.

**Cause.** `run` requests each suspension once, and the script supervised only that of the parent.

**Fix.** If a child still runs after 10 s, the script resumes the others, and suspends all again after the usual interval. Near the time limit it only retries.

**Rejected, by reasoning.** Only repeating the request: the further handle may wait for the suspended sibling. Restarting `run`: a request that commits
late would count as an operator's, and end the chain.

**Cost.** The siblings restart once for each retry.

**Test.** `abandoned_suspension_of_child_is_retried`, on a real Slurm.
