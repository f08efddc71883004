# A replay saves no checkpoint while its job is held

**Found by** a model that read the code of recovery.

**How it shows.** After a resume, or the loss of all workers, a worker that crashes during its replay starts again from the same checkpoint. Outside a hold it would continue from
one that the replay had saved. It was shown with a scripted session. It costs only computation.

**Cause.** A held process gives no checkpoint to its agent (R26). The program may have changed, and its checkpoint could then not be read by the old program, to which
the operator returns if another process diverges.

**Fix.** A held replay shares its checkpoints like any other (R8). A checkpoint after the frontier still waits for the end of the hold. Every way back to the old program voids them:

| Event | What is void |
|---|---|
| The job fails or is suspended | All peer checkpoints, as before |
| Any worker fails in the hold, or exits with 0 without opening, while the job runs on | The checkpoints of the replays of all its processes, also of those that start later in that hold |

For the second, each process stores the last incarnation whose unchecked checkpoints are void (format 5). A kill from outside is no failure. One holder keeps the last checked copy until the hold ends.

**Rejected.** Voiding through the lineage: a verified worker may outlive the hold under the same token, and a lender of a slot opens only after it. Raising `stopped_incarnation`: that also
voids the peer checkpoint from before a crash.

**What remains.** After a failure in the hold, a killed worker repeats its replay as before. A changed program that fails nowhere can leave a checkpoint to the old one, if
the operator swaps the file back and kills that worker without stopping the job. That is the known mixing of two versions in a running job.

**Cost.** A held replay pauses for its checkpoints.

**Tests.** `checkpoint_of_a_replay_goes_to_the_agent_while_the_job_is_held`, `r26_checkpoint_of_a_held_replay_is_used_unless_a_worker_has_failed_in_the_hold`.
