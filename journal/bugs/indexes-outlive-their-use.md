# Indexes filled the memory limit, and those of drained tags leaked

**Found by** two models that tested limits and storage, and did not write the code.

**Symptom.** Five reads with five shapes took a full server to `exhausted` for good, and a pipeline never drained. A program with a new tag for each task left
442 to 473 MiB under `--memory-limit 64MiB`, with no tuple and at normal pressure.

**Cause.** An index aged only by the commands of its shard, and a full or idle shard applies none. An index without entries counted as 0 bytes.

**Fix.** The leader logs `DropIndexes` by its clock: for short queues always, and for any idle index while puts wait. At `Critical` memory a build first reduces
each tag to three indexes. An index counts 1,400 bytes besides its entries. Calls wait while a drop is in flight, because apply would build their index whole.
Old commands apply as before.

**Rejected.** Refusing `BuildIndex` blocks takes. Dropping all other indexes at each build makes two stages of a pipeline rebuild each other's for every call.

**Cost.** Tuple format 4. A shape that is used less often than every 2 s is rebuilt each time while memory is short. Three indexes for each tag can still pass the limit
while they are in use.

**Tests.** `indexes_of_drained_tags_are_counted_and_then_dropped`, `idle_indexes_are_dropped_only_while_puts_wait` and `new_shapes_replace_indexes_at_critical_memory`.
