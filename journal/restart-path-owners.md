# Whose files a restore may delete

## The problem

Locks keep two handles from using one restart path at once. Three losses needed no overlap:

1. A branch restored over the results that its finished original had left in the same path.
2. A new job under `exec` took the state of a suspended job for its initial state.
3. A read-only replay created an old file at a missing `path` of `take_file`, which the worker could then use.

## A restore

| Option | Verdict |
|---|---|
| A durable owner, and a refusal of any other | The owner has usually finished, so its record must outlast it. That leaves a hidden file beside every restart file for ever, and a record that is missing or stale fails a recovery. |
| The same, asking the servers whether the owner has ended | The files of a finished job are the ones that matter most, and another cluster cannot be asked. |
| An extended attribute on the file | Models replace their files, and NFSv3 has none. |
| Delete only with a proof, and otherwise move aside (built) | No recovery is refused, and a missing record costs only disk space. |

The proof is either the id of the process in the lock file, which outlasts a crash and ends with `finish` or `suspend`, or equal contents. A directory is compared
whole: deleting only its equal files would leave the other job an incomplete set. The comparison reads the old tree once after a cooperative stop; that was not measured.
`exec` had its own displacement, which is deleted.

A program that calls no restore in its first incarnation, and closes its handle without a crash, leaves no record. Its successor then moves one old file aside.

## The initial state under `exec`

Moving it aside would start the new job from nothing, which is another wrong answer, so this one is refused. A continuation run in the directory of a finished job is
normal, also on a new cluster, so the owner file records the `finish`. For a cancelled or deleted job, `exec` asks the servers.

A review found that a job of another user could not read the owner file. It is private because a reader can take its lock, so it becomes readable at the `finish`, and an unreadable one counts as unfinished.

The owner file stays beside the lock of the handle, which it could have replaced: workers of release 0.8.0 rely on both, and run beside these. For the same reason the owner in a lock file
is hashed with the mark, which is all that their restore changes.

## A replay

| Option | Verdict |
|---|---|
| Replace only its own files, by inode (the earlier rule) | It creates a missing file. |
| Write anywhere if its working directory is not that of the job | A program may use absolute paths, and the directory may be that of a branch. |
| Write only in directories that are younger than the replay | The worker creates directories too. |
| Write only in private directories, and in those of `--writable-dir` (built) | The caller declares what nothing can infer. It also covers restores, and deletes the table of inodes. |

## Tests

`restore_deletes_only_what_its_own_process_has_left`, `new_job_starts_from_the_state_of_another_only_once_that_has_ended`,
`read_only_replay_writes_only_in_its_own_directories` and `replay_restores_only_into_a_scratch_directory_or_a_writable_one`.
