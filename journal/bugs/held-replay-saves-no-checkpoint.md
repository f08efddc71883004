# A replay saves no checkpoint while its job is held

**Found by** a model that read the code of recovery.

**How it shows.** After a resume, or the loss of all workers, a worker that crashes during its replay starts again from the same checkpoint. Outside a hold it would continue from
one that the replay had saved. It was shown with a scripted session. It costs only computation.

**Cause.** A held process gives no checkpoint to its agent (R26). The program may have changed, and its checkpoint could then not be read by the old program, to which
the operator returns if another process diverges.

**Open.** No fix was built. Sharing those checkpoints is safe only if every way in which a hold can fail voids them, for each process and further handle of the job. A
mistake there mixes two programs, which is worse than a repeated replay.

**Test.** `checkpoint_of_a_replay_goes_to_the_agent_while_the_job_is_held`, expected to fail.
