//! The bugs, each as substitutions in the production source.

use self::SeedClass::{Features, Protocol};

/// The first seeds of the classes of the simulator.
#[derive(Clone, Copy)]
pub enum SeedClass {
    Protocol = 0,
    Features = 1_000_000_000,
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
const CHECKPOINT: &str = "crates/tuplelog-session/src/checkpoint/mod.rs";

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
            path: "crates/tuplelog-state/src/control/recoveries.rs",
            original: "let mark = manifest.mark;",
            replacement: "let mark = manifest.mark;
                if self.get_unfinished(id)?.checkpoint.is_none_or(|old| old.mark.id < mark.id) {
                    self.tables.feed.publish_checkpoint(id, mark);
                }",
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
            original: "|(id, _)| needs_successor(state, *id)",
            replacement: "|(id, _)| false && needs_successor(state, *id)",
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
            original: "self.processes.record_message(owner, Duration::ZERO, now);",
            replacement: "",
        }],
    },
    // The control shard accepts `finish` from an incarnation that has been replaced.
    PlantedBug {
        name: "finish-by-old-incarnation",
        class: Protocol,
        substitutions: &[Substitution {
            path: "crates/tuplelog-state/src/control/processes.rs",
            original: "if incarnation != current || current == Incarnation(0) {",
            replacement: "if current == Incarnation(0) {",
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
        name: "no-hold-after-resume",
        class: Features,
        substitutions: &[Substitution {
            path: "crates/tuplelog-state/src/control/processes.rs",
            original: "is_held: self.is_held(id)",
            replacement: "is_held: false && self.is_held(id)",
        }],
    },
    // A process whose replay ends at the retention limit has no checkpoint to flush, and fails.
    PlantedBug {
        name: "forget-replayed-checkpoint",
        class: Features,
        substitutions: &[
            Substitution {
                path: CHECKPOINT,
                original: "if self.replayed.is_none() {",
                replacement: "if true {",
            },
            // The second defense against a wrong `RetentionLimit` would hide a bug in the first.
            Substitution {
                path: CHECKPOINT,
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
];
