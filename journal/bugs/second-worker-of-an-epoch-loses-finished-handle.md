# A second worker of one epoch could not open a finished handle

**Found by** two models, which tested the operator's tools and the Python client, and did not write them.

**How it showed.** A worker had finished a further handle after its last checkpoint. Its successor got `AlreadyFinished`, and the job failed, in three ways:

- The machine crashed, and the agent had lost the record of the worker, to a cleaner of `/tmp` or as in a power loss. `job resume` did not help.
- The servers were restored from the backup of a running job. `job resume` did not help.
- The program opened its own process again, after an exception.

**Cause.** [A finished handle](finished-handle-blocks-successor.md) was open to a worker of another epoch. That assumed one worker for each epoch, but an
agent without a record starts the assignment again. The refusal was then recorded as one that the program expects, which barred the later successors too.

**Fix.** An open of the worker's own process gives epoch 0 to the handles that were finished beside its last incarnation. They then count as those of a
predecessor. Only format 5 retains handles, so no released log applies differently.

**What remains.** From reading the code, such a second worker is still refused if it opens the handle before its own process.

**Cost.** The logs of those handles first stayed until the worker's own process finished, which was [a regression](reopened-worker-pins-handles.md).
