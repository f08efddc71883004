# `exec` kept saving the first target of a `--state-dir` that was a link

**Found by** a model that tested it with unmodified models, and did not write it.

**How it showed.** A script pointed the link `latest` at the directory of each cycle. Every checkpoint stored cycle 0 and trimmed the log, so after a crash
three cycles were put again with other values.

**Cause.** Without `--scratch-dir`, the path was resolved once, at the start.

**Fix.** Each checkpoint and marker resolves it again, and is refused if it leads elsewhere. A note beside the new directory refuses the successors of that
process too. With `--scratch-dir` the pattern works.

**Rejected or wrong.** Following the link. After a crash between the relinking and its checkpoint, the successor would restore cycle 3 into `cycle-4`, and the
model would overwrite its own input. Without the note, each successor restored into the new target and gained one cycle, so the job would have advanced by
failures.

**Cost.** One `realpath` for each checkpoint.

**Test.** `test_relinked_state_directory_is_refused_in_every_incarnation`.
