# A stage that puts more tuples than it takes deadlocked at the memory limit

**Found by** a model that tested the core, and did not write it.

**How it showed.** A stage took one tuple and put 200, and the next took those and put a sum. With `--memory-limit 8MiB` and a second stage that started late, both blocked for good at about
125,000 tuples. It needed a tag for each step, or inputs of 8 kB.

**Cause.** Admission ranks puts by bytes and by the queue of their tag, while memory grows with the number of tuples. A new tag is a short queue, and 8 kB cover 200 small tuples. So the puts became overdue,
their permits count only the disk, and they continued to `Depleted`. That also stops the put of the next stage.

**Fix.** A put is *expanding* if it has more tuples than its process took before it, and than it pins. While a replica's memory is `Exhausted`, such a put waits until a call needs one of its tuples.
Both pipelines then stopped near 110,000 tuples, and drained with one or eight processes in the second stage.

Blocked consumers cannot checkpoint, and may await a marker that follows the batch. So the put is admitted as before if the shard has had no take for 10 s, and has a determinant row for every eight tuples.

**That was not enough,** as runs by the model that fixed it showed.

| Run, at 8 MiB | Why it deadlocked | Further fix |
|---|---|---|
| Eight consumers took a few steps of 1,000 tuples, and then paused for 2 minutes. | The exception admitted a batch every 10 s, up to `Depleted`. | It ends when the shard has grown by 1/32. 1/16 did not help steps of 3,000. |
| 8 or 24 consumers each took 3,000 tuples at once. | A take adds a determinant, so the takes depleted the memory, and the put before each checkpoint waited. | Depleted memory admits an overdue put of one tuple for every four that its process pins. Its permit protects the disk. |

Both then drained.

| Rejected, by argument | Why |
|---|---|
| Count memory in the permits | They hand out a share of the rest every 3 s, so a stage that is late for long enough still finds none. |
| Apply the rule to the disk too | Workers that split large tuples of their own tag have no blocked consumer, and need their overdue puts. |

**Cost.** Expanding puts that nobody awaits stop at 1.10 times the limit instead of 1.25. A program that never checkpoints can exceed 1.25 times the limit by a quarter of the tuples that it pins.
Claims have two more fields, and the messages between replicas one.

**What remains.** One step of all processes must still fit the memory, waiters included. A stage that puts as many tuples as it took still waits at `Depleted`.

**Tests.** `put_of_more_tuples_than_were_taken_waits_at_exhausted_memory_until_a_take_needs_it` and the four after it in the scenarios of `admission.rs`.
