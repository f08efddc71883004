//! The bugs, each as substitutions in the production source.

use self::SeedClass::{Features, Protocol, Streams};

/// The first seeds of the classes of the simulator.
#[derive(Clone, Copy)]
#[repr(u64)]
pub enum SeedClass {
    Protocol = 0,
    Features = 1_000_000_000,
    Streams = 4_000_000_000,
}

/// A deliberate bug that breaks a promise.
pub struct PlantedBug {
    pub name: &'static str,
    /// The seeds that should detect it.
    pub class: SeedClass,
    pub substitutions: &'static [Substitution],
}

/// Replaces the only occurrence of `original` in the file at `path`.
pub struct Substitution {
    pub path: &'static str,
    pub original: &'static str,
    pub replacement: &'static str,
}

const SESSION: &str = "crates/tuplelog-state/src/session.rs";
const DETERMINANTS: &str = "crates/tuplelog-state/src/tuple/determinants.rs";
const PROCESS: &str = "crates/tuplelog-session/src/process.rs";
const COMMITS: &str = "crates/tuplelog-state/src/control/checkpoints.rs";
const FLUSH_POLICY: &str = "crates/tuplelog-session/src/checkpoint/flush_policy.rs";

pub const PLANTED_BUGS: &[PlantedBug] = &[
    // A replica counts its entries, and sends its acknowledgements, once it has queued the write.
    PlantedBug {
        name: "acknowledge-before-sync",
        class: Protocol,
        substitutions: &[Substitution {
            path: "crates/tuplelog-replication/src/replica/persist.rs",
            original: "let durable_ticket = resources.store.get_durable_ticket();",
            replacement: "let durable_ticket = self.writes.entry_ticket;",
        }],
    },
    // The fence of a recovery trims the log up to the peer checkpoint that it restores.
    PlantedBug {
        name: "trim-for-peer-checkpoint",
        class: Protocol,
        substitutions: &[Substitution {
            path: "crates/tuplelog-session/src/recovery/gather.rs",
            original: "checkpoint: trim_point",
            replacement: "checkpoint: CheckpointMark {
                    sequence: restore_point.sequence,
                    id: tuplelog_protocol::ids::CheckpointId {
                        counter: trim_point.id.counter + u64::from(restore_point.sequence > trim_point.sequence),
                        ..trim_point.id
                    },
                }",
        }],
    },
    // A recovery does not verify a peer checkpoint.
    PlantedBug {
        name: "unverified-peer-checkpoint",
        class: Protocol,
        substitutions: &[Substitution {
            path: "crates/tuplelog-session/src/recovery/restore.rs",
            original: "is_intact = CopyHeader::compute(",
            replacement: "is_intact = true || CopyHeader::compute(",
        }],
    },
    // A checkpoint is copied into the buffer of the previous one while that is being flushed.
    PlantedBug {
        name: "overwrite-during-flush",
        class: Protocol,
        substitutions: &[Substitution {
            path: "crates/tuplelog-transport/src/shared_memory.rs",
            original: "else { return SharedBuffer::create() };",
            replacement: "else {
                let Some(last) = self.0.pop() else { return SharedBuffer::create() };
                let (file, capacity) = (last.file.try_clone()?, last.capacity);
                let mapping = MmapOptions::new().len(last.mapping.len()).map_raw(&file)?;
                return Ok(SharedBuffer(MappedFile { file, mapping, capacity }));
            };",
        }],
    },
    // Shards serve an incarnation that has been replaced.
    PlantedBug {
        name: "no-fence",
        class: Protocol,
        substitutions: &[Substitution {
            path: SESSION,
            original: "if incarnation < self.incarnation {",
            replacement: "if false && incarnation < self.incarnation {",
        }],
    },
    // The determinant of a read that finds its tuple at once does not pin it.
    PlantedBug {
        name: "no-read-pin",
        class: Protocol,
        substitutions: &[
            Substitution {
                path: "crates/tuplelog-state/src/tuple/calls.rs",
                original: "self.record_determinant(header.process, selector.index, matches, effects);",
                replacement: "self.determinant_totals.is_read = selector.access == Access::Read;
                    self.record_determinant(header.process, selector.index, matches, effects);",
            },
            Substitution {
                path: DETERMINANTS,
                original: "struct DeterminantTotals {",
                replacement: "struct DeterminantTotals { pub is_read: bool,",
            },
            Substitution {
                path: DETERMINANTS,
                original: "struct Row {",
                replacement: "struct Row { is_read: bool,",
            },
            Substitution {
                path: DETERMINANTS,
                original: "self.pinned_bytes += store.pin_all(matches);",
                replacement: "let is_read = std::mem::take(&mut totals.is_read);
                    self.pinned_bytes += store.pin_all(if is_read { &[] } else { matches });",
            },
            Substitution {
                path: DETERMINANTS,
                original: "Row { call_hash, tuple }",
                replacement: "Row { is_read, call_hash, tuple }",
            },
            Substitution {
                path: DETERMINANTS,
                original: "if row.tuple != NO_TUPLE {",
                replacement: "if row.tuple != NO_TUPLE && !row.is_read {",
            },
        ],
    },
    // Shards hear of a checkpoint before the control shard has decided whether it commits.
    PlantedBug {
        name: "trim-before-commit",
        class: Protocol,
        substitutions: &[Substitution {
            path: COMMITS,
            original: "let is_new = parts",
            replacement: "let mark = manifests[0].mark;
                if true && self.tables.logs[&id].checkpoint.is_none_or(|old| old.mark.id < mark.id) {
                    self.tables.feed.publish_checkpoint(id, mark);
                }
                let is_new = parts",
        }],
    },
    // A snapshot has the determinants of a process, but not its row.
    PlantedBug {
        name: "snapshot-without-session-row",
        class: Protocol,
        substitutions: &[Substitution {
            path: SESSION,
            original: "pub row: SessionRow,",
            replacement: "#[serde(skip)] pub row: SessionRow,",
        }],
    },
    // A tuple shard is restored without the rows of the earlier increments of its snapshot.
    PlantedBug {
        name: "restore-only-last-increment",
        class: Features,
        substitutions: &[Substitution {
            path: "crates/tuplelog-state/src/tuple/snapshots.rs",
            original: "for increment in increments {",
            replacement: "for increment in increments.iter().rev().take(1) {",
        }],
    },
    // Neither the rollback marker nor a peer can show that a disk is an old copy.
    PlantedBug {
        name: "vote-with-old-disk",
        class: Protocol,
        substitutions: &[Substitution {
            path: "crates/tuplelog-storage/src/boots.rs",
            original: "fn contains_mark(&self, mark: LogMark) -> bool {",
            replacement: "fn contains_mark(&self, mark: LogMark) -> bool { return true;",
        }],
    },
    // An agent starts an assignment again after it has reported its exit.
    PlantedBug {
        name: "repeat-epoch",
        class: Protocol,
        substitutions: &[Substitution {
            path: "crates/tuplelog-agent/src/core/supervisor.rs",
            original: "if listed.epoch > self.worker.epoch =>",
            replacement: "if listed.epoch >= self.worker.epoch && { self.worker.epoch.0 = 0; true } =>",
        }],
    },
    // A list that predates a restart kills the new worker.
    PlantedBug {
        name: "kill-on-old-list",
        class: Protocol,
        substitutions: &[Substitution {
            path: "crates/tuplelog-agent/src/core/supervisor.rs",
            original: "listed.epoch <= self.worker.epoch",
            replacement: "listed.epoch == self.worker.epoch",
        }],
    },
    // The lease ends an assignment although no successor has a slot.
    PlantedBug {
        name: "expire-without-slot",
        class: Protocol,
        substitutions: &[Substitution {
            path: "crates/tuplelog-service/src/control/leases.rs",
            original: "|(lost, _)| needs_successor(",
            replacement: "|(lost, _)| false && needs_successor(",
        }],
    },
    // A worker whose call has lost its link moves after a quarter of the lease.
    PlantedBug {
        name: "move-after-short-stall",
        class: Protocol,
        substitutions: &[Substitution {
            path: "crates/tuplelog-service/src/control/health/stalls.rs",
            original: "epoch }) >= stall_limit",
            replacement: "epoch }) >= lease / 4",
        }],
    },
    // A worker moves when only its agent is silent.
    PlantedBug {
        name: "ignore-worker-lease",
        class: Features,
        substitutions: &[Substitution {
            path: "crates/tuplelog-service/src/control/health/evidence.rs",
            original: "self.processes.record_message(owner, age, now);",
            replacement: "",
        }],
    },
    // The control shard accepts `finish` from an incarnation that has been replaced.
    PlantedBug {
        name: "finish-by-old-incarnation",
        class: Protocol,
        substitutions: &[Substitution {
            path: "crates/tuplelog-state/src/control/finishes.rs",
            original: "self.check_opener(id, incarnation)?",
            replacement: "self.check_opener(id, if true { self.tables.logs[&id].incarnation } else { incarnation })?",
        }],
    },
    // After a reboot, a majority suffices as if the disk could vouch for itself.
    PlantedBug {
        name: "trust-disk-after-reboot",
        class: Protocol,
        substitutions: &[Substitution {
            path: "crates/tuplelog-storage/src/recovery/tail.rs",
            original: "None if last_mark == LogMark::default() => Trust::Trusted,",
            replacement: "None => Trust::Trusted,",
        }],
    },
    // A rebooted replica relies on an exclusion whose token is gone.
    PlantedBug {
        name: "trust-ended-exclusion",
        class: Protocol,
        substitutions: &[Substitution {
            path: "crates/tuplelog-replication/src/replica/exclusion.rs",
            original: "result.get() == Some(&Some(true))\n",
            replacement: "result.get().is_some()\n",
        }],
    },
    // A log checks its fence before it writes a frame, and not after the sync.
    PlantedBug {
        name: "check-storage-fence-before-write",
        class: Protocol,
        substitutions: &[
            Substitution {
                path: "crates/tuplelog-storage/src/writer.rs",
                original: "let result = self.append_frame(",
                replacement: "self.ownership.check()?; let result = self.append_frame(",
            },
            Substitution {
                path: "crates/tuplelog-storage/src/writer.rs",
                original: "self.ownership.check().and(result)?;",
                replacement: "result?;",
            },
        ],
    },
    // A log recycles a segment that a superseded server still has open.
    PlantedBug {
        name: "recycle-inherited-segment",
        class: Protocol,
        substitutions: &[Substitution {
            path: "crates/tuplelog-storage/src/store/space.rs",
            original: "&& !self.ownership.is_inherited(file)",
            replacement: "",
        }],
    },
    // A standby takes a partly applied put for complete, as a read-only replay does (R20).
    PlantedBug {
        name: "promote-past-partial-put",
        class: Protocol,
        substitutions: &[Substitution {
            path: "crates/tuplelog-session/src/recovery/replay.rs",
            original: "reached_shards.contains(&shard)",
            replacement: "!reached_shards.is_empty()",
        }],
    },
    // A standby is promoted although the original has trimmed the log past it (R22).
    PlantedBug {
        name: "promote-behind-checkpoint",
        class: Protocol,
        substitutions: &[Substitution {
            path: "crates/tuplelog-state/src/control/standbys.rs",
            original: "manifest.mark.sequence > position",
            replacement: "false",
        }],
    },
    // A process of a resumed job makes new calls before the others have checked their logs (R26).
    PlantedBug {
        name: "no-barrier-after-resume",
        class: Features,
        substitutions: &[Substitution {
            path: "crates/tuplelog-state/src/control/opens.rs",
            original: "is_barrier_closed: self.",
            replacement: "is_barrier_closed: false && self.",
        }],
    },
    // A process whose replay ends at the retention limit has no checkpoint to flush, and fails.
    PlantedBug {
        name: "forget-replayed-checkpoint",
        class: Features,
        substitutions: &[
            Substitution {
                path: FLUSH_POLICY,
                original: "if self.replayed.is_none() {",
                replacement: "if true {",
            },
            // The second defense against a wrong `RetentionLimit` would hide a bug in the first.
            Substitution {
                path: FLUSH_POLICY,
                original: "if self.schedule.measure_bytes_since_declined() <= limit_bytes {",
                replacement: "if false {",
            },
        ],
    },
    // A replay that accepts a divergence continues with its own call hash (R25).
    PlantedBug {
        name: "keep-diverged-hash",
        class: Features,
        substitutions: &[Substitution {
            path: "crates/tuplelog-session/src/recovery/replay.rs",
            original: "(self.verified_sequence, call.call_hash) = (call.sequence, logged_hash);",
            replacement: "self.verified_sequence = call.sequence;",
        }],
    },
    // The release of one incarnation's chunk closes its put for the later incarnations too (R25).
    PlantedBug {
        name: "close-put-for-every-incarnation",
        class: Features,
        substitutions: &[Substitution {
            path: "crates/tuplelog-state/src/chunk/mod.rs",
            original: "(put.sequence, put.incarnation) <= (self.closed_sequence, self.closed_incarnation)",
            replacement: "put.sequence <= self.closed_sequence",
        }],
    },
    // The chunks that an earlier incarnation stored for the frontier call are never freed (R25).
    PlantedBug {
        name: "keep-earlier-chunks",
        class: Features,
        substitutions: &[Substitution {
            path: "crates/tuplelog-session/src/execution/live.rs",
            original: "self.discard_earlier_chunks(context, &tuples, &reached_shards);",
            replacement: "",
        }],
    },
    // A stream makes new calls before the others of its worker have checked their logs (R26).
    PlantedBug {
        name: "no-barrier-among-streams",
        class: Streams,
        substitutions: &[Substitution {
            path: "crates/tuplelog-state/src/control/barrier.rs",
            original: "if streams.len() > 1 {",
            replacement: "if false && streams.len() > 1 {",
        }],
    },
    // A stream counts as verified before it has reached its frontier (R26).
    PlantedBug {
        name: "verify-before-frontier",
        class: Streams,
        substitutions: &[Substitution {
            path: PROCESS,
            original: "if context.is_barrier_closed\n            && self.has_reported_live",
            replacement: "if context.is_barrier_closed && (true || self.has_reported_live)",
        }],
    },
    // A stream with an empty log counts as verified before it has accepted its checkpoint (R26).
    PlantedBug {
        name: "verify-before-restore",
        class: Streams,
        substitutions: &[Substitution {
            path: PROCESS,
            original: "&& self.is_restore_complete",
            replacement: "&& (true || self.is_restore_complete)",
        }],
    },
    // A complete frontier call waits for the barrier, although the replay of another stream needs its result.
    PlantedBug {
        name: "await-barrier-in-complete-call",
        class: Streams,
        substitutions: &[Substitution {
            path: "crates/tuplelog-session/src/recovery/replay.rs",
            original: "|| context.is_barrier_closed {",
            replacement: "|| false && context.is_barrier_closed {",
        }],
    },
    // A `finish` waits for the barrier, although a logged call of another stream depends on it.
    PlantedBug {
        name: "await-barrier-in-finish",
        class: Streams,
        substitutions: &[Substitution {
            path: PROCESS,
            original: "(!context.is_barrier_closed || context.has_other_streams())",
            replacement: "(!context.is_barrier_closed || false && context.has_other_streams())",
        }],
    },
    // A stream whose part is unavailable restores an older one by itself (R34).
    PlantedBug {
        name: "restore-older-part",
        class: Streams,
        substitutions: &[Substitution {
            path: "crates/tuplelog-session/src/recovery/restore.rs",
            original: "if let Some(id) = self.required_id {",
            replacement: "if false && let Some(id) = self.required_id {",
        }],
    },
    // A commit stores only the part of stream 0.
    PlantedBug {
        name: "commit-first-part",
        class: Streams,
        substitutions: &[Substitution {
            path: COMMITS,
            original: "parts.for_each(",
            replacement: "parts.take(if true { 1 } else { usize::MAX }).for_each(",
        }],
    },
    // A worker that fails after the `finish` of its streams counts as finished (R10).
    PlantedBug {
        name: "finish-by-any-exit",
        class: Protocol,
        substitutions: &[Substitution {
            path: "crates/tuplelog-state/src/control/exits.rs",
            original: "_ => ExitOutcome::Failure,",
            replacement: "(_, AssignmentState::Finishing) if true => ExitOutcome::Success,
                _ => ExitOutcome::Failure,",
        }],
    },
    // A checkpoint counts before the earlier output of its program is synced (R32).
    PlantedBug {
        name: "checkpoint-before-output-sync",
        class: Protocol,
        substitutions: &[Substitution {
            path: "crates/tuplelog-session/src/checkpoint/unsynced.rs",
            original: "context.is_output_synced(sync))",
            replacement: "true || context.is_output_synced(sync))",
        }],
    },
    // An agent uses a checkpoint without the sync that its worker has left to it (R32).
    PlantedBug {
        name: "agent-skips-output-sync",
        class: Protocol,
        substitutions: &[Substitution {
            path: "crates/tuplelog-agent/src/checkpoint_store/mod.rs",
            original: "OutputState::Synced => self.accept_save(save),",
            replacement: "_ if true => self.accept_save(save),
            OutputState::Synced => self.accept_save(save),",
        }],
    },
    // A `finish` does so (R32).
    PlantedBug {
        name: "finish-before-output-sync",
        class: Protocol,
        substitutions: &[Substitution {
            path: PROCESS,
            original: "&& context.is_output_synced(sync)",
            replacement: "&& (true || context.is_output_synced(sync))",
        }],
    },
    // Only the executable of a program is pinned.
    PlantedBug {
        name: "ignore-changed-library",
        class: Streams,
        substitutions: &[Substitution {
            path: "crates/tuplelog-state/src/control/programs.rs",
            original: "pinned_digest.is_some_and(",
            replacement: "false && pinned_digest.is_some_and(",
        }],
    },
    // The control log omits the removal of a row.
    PlantedBug {
        name: "log-no-removed-row",
        class: Protocol,
        substitutions: &[Substitution {
            path: "crates/tuplelog-state/src/control/table/map.rs",
            original: "(_, None) => writer",
            replacement: "(_, None) if true => {}
                (_, None) => writer",
        }],
    },
    // The control log omits a changed row.
    PlantedBug {
        name: "log-no-changed-row",
        class: Protocol,
        substitutions: &[Substitution {
            path: "crates/tuplelog-state/src/control/table/map.rs",
            original: "if Arc::ptr_eq(old, new) =>",
            replacement: "if true || Arc::ptr_eq(old, new) =>",
        }],
    },
    // The control leader runs a command on the applied state, without the changes that it has proposed since.
    PlantedBug {
        name: "forget-proposed-changes",
        class: Protocol,
        substitutions: &[Substitution {
            path: "crates/tuplelog-service/src/control/decisions.rs",
            original: "if self.outputs.is_empty() {",
            replacement: "if true || self.outputs.is_empty() {",
        }],
    },
];
