# Format 3 was changed after its release

**Found by** a model that read the difference between main and the released commit 9b88d96. It was never in a release.

**How it showed.** It did not: every test passed. The test data named `format-3` had been recorded from the changed code. With data
recorded by 9b88d96, the first snapshot of the control shard did not decode.

**Cause.** The formation of groups and the new hold after a resume were written while format 3 still counted as unreleased, so they
changed it in place:

- Three variants replaced `EndVerification` in the middle of `ControlCommand`, which renumbered the variants after it.
- `Job`, `Process`, `SpaceRecord` and `Tables` gained, lost or retyped fields that were marked `AddedIn::<3>`.
- An exit during a replay, a resume and a recovery report got new effects on stored fields.
- The collectives changed their messages but kept version 2, so the log of a suspended job would have diverged at its first one.

**Fix.** All of that is now control format 4, wire version 5 and version 3 of the collectives. Commands of format 3 keep their own hold
(`formats/format3.rs`), because it decides whether they suspend or fail a job. A process keeps the version of the collectives that it
was created with. `store.json` has version 4, so 9b88d96 refuses an upgraded directory.

The first command of format 4 migrates the holds. A flag in the tables triggers that, and not the change of `old_format`: a replica that
has just restored a snapshot does not know the format of the last command, and would have skipped the migration.

Format 3 stores the job of a further handle, but not its worker, and format 2 stores neither. The migration therefore gives each such
handle, and each process of format 2 outside a job, to the first member of the job, until its next open names the real worker. That
also fixes a bug of 9b88d96, found by a model that tested upgrades: the first resume after an upgrade from 0.1.0 did not wait for
further handles, so a changed program could log calls that neither version could continue.

**Not chosen.** Replacing the old fields by `RemovedIn`. A replica can take a snapshot in the new format while entries of format 3 are
still to be applied, and those read the old fields.

**Cost.** An abandoned process of format 2 in the space of a job delays one resume by 30 s. Processes of 9b88d96 keep the collectives of
that release, without the formation of groups.

**Tests.** `formats.rs` in `tuplelog-state` replays 30 random control logs that 9b88d96 recorded, and compares each snapshot. Once, it
also passed with 1,500 logs (750,000 commands, 30 MB), which are too large to keep. `upgrade::job_of_format_3_*` continue a cluster of
9b88d96 with all collectives, further handles, a suspension in progress and an aborted collective.
