# Review of the server crates

A reading of the protocol, collections, state, service, storage, replication, router and server crates, and of most of the
two test harnesses, by someone who wrote none of them. It found no way to lose acknowledged data or to get a wrong answer.

## Bugs fixed

The tests of the first four were also run with their fix disabled, and failed.

| Bug | Fix | Test |
|---|---|---|
| One put with a wrong chunk shard count made a release wait for a shard that does not exist. That blocked the outbox of its tuple shard forever, for every space, so no large value was freed again. | The relay skips shards that the cluster map lacks, and waits for a first map. | `chunk_on_a_shard_that_does_not_exist_does_not_block_the_outbox` |
| A damaged snapshot or segment was found only at the next start, which retires the whole store. All servers start together, so two such files on two servers could cost a majority. | The scrub reads them, and a new snapshot replaces a damaged one. | `scrub_replaces_any_damaged_file_that_recovery_would_read` |
| A new replica was copied past the quota. A failed import also kept its files, so on a real full disk it would have starved the log of the other replicas. | A replica without a state refuses or discards its import at `Exhausted`. | `new_replica_is_not_copied_into_the_reserve_of_a_full_disk` |
| A panic in a service stopped the server, and the retry of the request would stop the next leader. | The replica resigns. | `panic_in_a_service_ends_only_its_term` |
| A 32 MiB frame of empty strings decodes to 24 times its size (by arithmetic) before any check. | The decoder counts the bytes that are not slices, and stops at 1 MiB. | `bounded_decoding_refuses_a_list_of_many_tiny_elements` |
| Control snapshots had no format version. | They have the same version byte as the others. | `snapshot_of_another_format_version_is_refused` |
| The witnesses of retired stores stayed forever. | They are deleted with the store. | `retired_store_is_deleted_with_its_witnesses_and_no_others` |

`Request::is_allowed_for` was right, but allowed any new request by default. It now lists every variant.

## Options

- **Decoding.** A limit on each list needs an attribute on every field, and nested lists multiply. A lower frame limit gains
  little, because a legal put has 12 MiB. Every list element costs postcard at least one single-byte read, and payloads cost
  none, so one counter on those reads bounds every type. Frames of at most 1 MiB take the old path.
- **Scrub.** The first plan was to rewrite every snapshot once per period and read nothing, in a dozen lines. An idle shard
  must write nothing, and a test says so. Reading also reports the damage.
- **Import.** Pausing would keep the sender's payloads pinned, so the import is discarded. A replica that has a state is
  exempt: only the new snapshot frees its old payloads, so refusing it would be a deadlock. A server that is too small for a
  replica repeats the copy every 6 s or more, because the planner does not know sizes.
- **Service panic.** Stopping the replica, as for a state machine, would let two retries stop the shard until a restart. A
  service has no write access to the state, so resigning is enough. Catching the panic would have hidden it from the
  simulator, which was already blind to a caught panic of a state machine if a restart followed. Any panic now fails a seed.

## Not fixed

[Known faults](known-faults.md) has what later became of the first, second and fourth.

- An `Open` or `CreateSpace` that is delayed past the deletion of its space acts on the name. It creates an empty space, or
  fences the process with the same name and incarnation in a new one. A fix needs the client to name a version of the space
  table, and so one more round trip in each first open.
- The chunks of a put that its process never completes stay until the space is deleted. A chunk shard cannot know whether the
  tuple exists. It is at most one call per cancelled process.
- A replica that a panic of its state machine has stopped is not replaced until its server restarts.
- The default `--memory-limit` is half of the machine, whatever the cgroup allows.

## The released formats

`testdata/format-1` in the server crate has two runs: one in the snapshots of all three kinds of shard, and one only in the
entries after them. It has every kind of call, chunks, a checkpoint, a job, an agent, a fence and a feed update. It has no
pack, no finished process, no suspension and no membership change, so a change to only those encodings goes unnoticed.

## Two test changes, checked

**Overlapping opens in `random_faults.rs`.** The original test was wrong: of two overlapping opens, either may win. Its
replacement crashed every incarnation that had not reported `Opened`. The assertions were as strict, but the workload was
weaker: it never had two live openers, nor a replaced incarnation that was still fencing and gathering. The test now keeps
them running, and allows one `Fenced` for each. Its first version failed in the harness, which started a call on a session
whose `Fenced` event was still queued; it now handles all events first. The 200 seeds pass.

**Destructive faults in the simulator (seed 67418).** It was not as strict as the promise was worded. In that seed only one
replica of the shard lost synced data. The second was sound, and was lost because the system retires a whole store for damage
that predates the replica. The precondition is right for the system that was built, so `docs/concepts/guarantees.md` now states that
limit. It is also stronger than it has to be: a corrupt byte that lands in garbage marks the disk for the rest of the run, and
blocks every later destructive fault. Two damaged disks that share no shard, or two of five replicas, are promised and were
never simulated, before the change or after it.

## Simulator runs

With all the fixes, and with any panic counted as a failure, the 400 fixed seeds and seeds 500000-500999 passed.

The rewrite of `random_faults.rs` was checked by someone who did not write it. It restores the original workload, and
accepts one `Fenced` only for each replaced incarnation that was still opening, so it is as strict as the promise.
