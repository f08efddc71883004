//! Opening a log: recovery, the check of the rollback marker, and the start of a boot epoch.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tuplelog_protocol::ids::ShardId;

use super::retirement::{LOST_TAIL_MARKER, build_retired_state, salvage_tail};
use super::unreadable::UnreadableReplica;
use super::{
    Cleaner, Commit, FileIndex, LogStore, Reclaim, RecoveryScrub, Removals, Replica, Retirement,
    Scrub, Space,
};
use crate::cache::Cache;
use crate::disk::{measure_free_bytes, sync_directory, sync_rollback_marker};
use crate::entry_log::EntryLog;
use crate::error::{Corruption, IoError, OpenError, Operation};
use crate::files::FileSet;
use crate::format::record::{Manifest, ReplicaManifest, ReplicaState};
use crate::fs::FileSystem;
use crate::options::{CorruptionPolicy, Options, PreviousStop};
use crate::ownership::Ownership;
use crate::parallel::map_in_parallel;
use crate::recovery::{LogTail, Recovery};
use crate::snapshot_chain::LoadedSnapshot;
use crate::types::{DataLoss, Recovered, RecoveredReplica, SalvagedTail, Snapshot, Trust};
use crate::writer::{FrameQueue, FrameWriter};

impl LogStore {
    /// Recovers the log in `file_system`, or creates an empty one, and starts a new boot epoch.
    /// `seed` must differ between opens.
    pub fn open(
        file_system: &dyn FileSystem,
        options: Options,
        seed: u64,
    ) -> Result<(Self, Recovered), OpenError> {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut ownership = Ownership::acquire(file_system)?;
        let view = ownership.create_view(file_system);
        let mut recovery = Recovery::new(&view, ownership.get_sealed_end())?;
        let result = recovery.read_tail().and_then(|(mut tail, mut rollback_marker)| {
            rollback_marker.trust = match options.previous_stop {
                PreviousStop::Confirmed(mark)
                    if tail.corruption.is_none()
                        && mark.boot_id == rollback_marker.mark.boot_id
                        && tail.manifest.boots.contains_mark(mark) =>
                {
                    Trust::Trusted
                }
                PreviousStop::Unconfirmed => Trust::RollbackMarkerMissing,
                PreviousStop::Reached(mark)
                    if tail.corruption.is_none() && !tail.manifest.boots.contains_mark(mark) =>
                {
                    let log = tail.manifest.boots.get_last_mark();
                    return Err(OpenError::Stale { log, rollback_marker: mark });
                }
                PreviousStop::Confirmed(_)
                | PreviousStop::Reached(_)
                | PreviousStop::Unrecorded => rollback_marker.trust,
            };
            let loaded = load_replicas(&mut recovery, &mut tail, &options)?;
            Ok((tail, rollback_marker, loaded))
        });
        // The changes of a successor must not be reported as damage.
        ownership.check()?;
        let (tail, mut rollback_marker, loaded) = result?;
        let LoadedReplicas { replicas, recovered, retired, unreadable, salvaged_tails } = loaded;

        // Every check has passed; only from here on is the log modified.
        let Recovery { mut files, damaged_segments, .. } = recovery;
        seal_tail(file_system, &mut ownership, &tail, &mut files)
            .or_else(|error| ownership.check().and(Err(error)))?;
        let ownership = Arc::new(ownership);
        rollback_marker.boot_id = rng.u64(1..);
        rollback_marker.write(file_system);
        sync_rollback_marker(file_system)?;
        // A successor that has copied the marker without this boot must find no frame of it.
        ownership.check()?;

        let LogTail { manifest: Manifest { boots, tombstones, .. }, last_frame, .. } = tail;
        let (salt, end) = last_frame.unwrap_or_else(|| (rng.u64(..), Default::default()));
        let writer = FrameWriter::new(Arc::clone(&ownership), salt, rollback_marker);
        let mut store = Self {
            commit: Commit::new(
                FrameQueue::new(end),
                writer,
                end,
                boots,
                rollback_marker.boot_id,
                rollback_marker.trust,
            ),
            scrub: Scrub::new(&replicas, &mut rng),
            recovery_scrub: RecoveryScrub::default(),
            space: Space::default(),
            reclaim: Reclaim::default(),
            file_index: FileIndex::default(),
            cleaner: Cleaner::default(),
            removals: Removals::default(),
            options,
            ownership,
            ownership_checks: Default::default(),
            read_probe: Default::default(),
            replicas,
            tombstones,
            retirement: Retirement { salvaged_tails, ..Retirement::default() },
            unreadable,
            transfers: BTreeMap::new(),
            files,
            cache: Cache::default(),
            jobs: VecDeque::new(),
            job_pins: BTreeMap::new(),
            events: VecDeque::new(),
            last_id: 0,
            last_maintenance: None,
            has_failed: false,
        };
        retired.into_iter().for_each(|(shard, state)| store.add_retired_replica(shard, state));
        if store.has_lost_tail()
            || !store.retirement.states.is_empty()
            || store.has_unreadable_replica()
        {
            store.pin_all_files();
        }
        let usage = store.take_usage();
        store.record_free_bytes(measure_free_bytes(file_system, usage)?);
        // This finds a segment to recycle.
        store.reclaim.resume();
        store.reclaim_if_due();
        store.write_first_frame(file_system)?;
        for (segment, corruption) in damaged_segments {
            tracing::warn!(%corruption, "skipped a frame; replacing its segment");
            store.replace_recovery_file(segment);
        }
        Ok((store, Recovered { trust: rollback_marker.trust, replicas: recovered }))
    }
}

#[derive(Default)]
struct LoadedReplicas {
    replicas: BTreeMap<ShardId, Replica>,
    recovered: Vec<RecoveredReplica>,
    retired: Vec<(ShardId, ReplicaState)>,
    unreadable: BTreeMap<ShardId, UnreadableReplica>,
    salvaged_tails: BTreeMap<ShardId, SalvagedTail>,
}

/// Takes the replicas out of the manifest of `tail`, and reads those that are not retired.
fn load_replicas(
    recovery: &mut Recovery<'_>,
    tail: &mut LogTail,
    options: &Options,
) -> Result<LoadedReplicas, OpenError> {
    let check_policy = |corruption: &Corruption| match options.corruption_policy {
        CorruptionPolicy::Fail => Err(corruption.clone()),
        CorruptionPolicy::RetireReplicas => Ok(()),
    };
    if let Some(corruption) = &tail.corruption {
        check_policy(corruption)?;
        tracing::error!(%corruption, "the end of the log is lost; retiring all its replicas");
        tail.manifest.tombstones.entry(LOST_TAIL_MARKER).or_default();
    }
    let Manifest { replicas, tombstones, .. } = &mut tail.manifest;
    let retired =
        replicas.extract_if(.., |shard, own| tombstones.get(shard) >= Some(&own.state.replica));
    let retired = retired.map(|(shard, replica)| (shard, replica.state)).collect();
    let mut loaded = LoadedReplicas { retired, ..LoadedReplicas::default() };
    let retire_replica = |replica: &ReplicaManifest, loss| {
        build_retired_state(replica.state.clone(), replica.get_last_index(), loss)
    };
    if tombstones.contains_key(&LOST_TAIL_MARKER) {
        for (shard, replica) in std::mem::take(replicas) {
            loaded.retired.push((shard, retire_replica(&replica, DataLoss::Tail)));
        }
    }
    let logs = recovery.read_entry_logs(&tail.manifest, &mut |_, _| {})?;
    let is_damaged = |shard: &ShardId| matches!(logs[shard], Err(OpenError::Corrupt(_)));
    for (shard, log) in recovery.read_uncommitted_logs(&tail.manifest, is_damaged)? {
        let commit_index = tail.manifest.replicas[&shard].state.hard_state.commit;
        let salvaged =
            log.ok().and_then(|log| salvage_tail(recovery.file_system, &log, commit_index));
        loaded.salvaged_tails.extend(salvaged.map(|salvaged| (shard, salvaged)));
    }
    let logs = logs.into_iter().collect();
    let (recovery, manifests) = (&*recovery, &tail.manifest.replicas);
    let results = map_in_parallel(options.recovery_thread_count, logs, |(shard, log)| {
        let mut salvaged_tail = None;
        let keep_tail = |tail| salvaged_tail = Some((shard, tail));
        let result = load_replica(recovery, manifests[&shard].state.clone(), log, keep_tail);
        (shard, result, salvaged_tail)
    });
    for (shard, result, salvaged_tail) in results {
        let manifest = &manifests[&shard];
        loaded.salvaged_tails.extend(salvaged_tail);
        match result {
            Ok((replica, snapshot)) => {
                loaded.recovered.push(replica.describe(shard, snapshot));
                loaded.replicas.insert(shard, replica);
            }
            Err(OpenError::Corrupt(corruption)) => {
                check_policy(&corruption)?;
                tracing::error!(%shard, %corruption, "retiring a replica");
                loaded.retired.push((shard, retire_replica(manifest, DataLoss::Content)));
            }
            Err(OpenError::Io(error)) if options.corruption_policy != CorruptionPolicy::Fail => {
                tracing::error!(%shard, %error, "a replica is unreadable; keeping its files and retrying");
                let replica = UnreadableReplica::new(manifest.clone(), &tail.manifest.segment_ends);
                loaded.unreadable.insert(shard, replica);
            }
            Err(error) => return Err(error),
        }
    }
    Ok(loaded)
}

/// Passes the end of `log` to `keep_tail` if only the snapshot cannot be loaded.
pub(crate) fn load_replica(
    recovery: &Recovery<'_>,
    mut state: ReplicaState,
    log: Result<EntryLog, OpenError>,
    keep_tail: impl FnOnce(SalvagedTail),
) -> Result<(Replica, Option<Snapshot>), OpenError> {
    let log = log?;
    state.hard_state.commit =
        state.hard_state.commit.clamp(state.get_snapshot_index(), log.get_last_index());
    let loaded = state.snapshot.map(|file| recovery.read_snapshot(file)).transpose();
    if loaded.is_err()
        && let Some(tail) = salvage_tail(recovery.file_system, &log, state.hard_state.commit)
    {
        keep_tail(tail);
    }
    let (snapshot, chain, table) = LoadedSnapshot::split(loaded?);
    Ok((Replica::new(state, log, chain, table), snapshot))
}

/// Makes what was recovered final. After a crash of the process alone it may not be durable, and a
/// superseded owner may still append a frame.
fn seal_tail(
    file_system: &dyn FileSystem,
    ownership: &mut Ownership,
    tail: &LogTail,
    files: &mut FileSet,
) -> Result<(), IoError> {
    let end = tail.last_frame.map(|(_, end)| end);
    if let Some(end) = end {
        let segment = ownership.create_view(file_system).open_file(&end.file.to_string());
        segment.and_then(|segment| segment.sync()).map_err(Operation::Sync.on(end.file))?;
    }
    // A damaged segment stays: without it, the next open would take the log for an old copy. Such
    // a log needs no seal, because it retires every replica.
    if tail.corruption.is_some() {
        return sync_directory(file_system);
    }
    if let Some(torn_segment) = tail.torn_segment {
        files.remove(torn_segment);
    }
    ownership.seal_log(file_system, end.unwrap_or_default())
}
