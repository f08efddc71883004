//! Decides whether the stores of a backup are one complete cluster at one time, and if not, what a
//! restore of them loses.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::Serialize;
use tuplelog_protocol::cluster::ClusterHistory;
use tuplelog_protocol::ids::{ShardId, ShardKind, StoreId};
use tuplelog_replication::{CopySet, LogSummary};
use tuplelog_server::RestoredStore;

use crate::error::{BackupError, Result};
use crate::manifest::{Manifest, StoreCopy};

/// A shard that may lack acknowledged writes after a restore.
#[derive(Debug, Serialize)]
pub struct ShardLoss {
    /// Its name, such as `tuple-3`.
    pub shard: String,
    /// The store with the longest log, from which it continues.
    pub source: String,
    /// The last entry of that log. Any later one is lost.
    pub last_index: u64,
    /// The voters that are missing, damaged or old copies. Only a write that a majority of the voters has
    /// acknowledged without `source` can be lost.
    pub lost_replicas: Vec<String>,
    /// What the lost writes can be.
    pub content: &'static str,
}

impl fmt::Display for ShardLoss {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { shard, source, last_index, lost_replicas, content } = self;
        write!(
            formatter,
            "{shard} ({content}): what {} acknowledged after entry {last_index} of {source}",
            lost_replicas.join(", ")
        )
    }
}

pub(crate) struct RestorePlan {
    /// What is wrong with the set. A restore then needs the consent of the operator.
    pub problems: Vec<String>,
    pub losses: Vec<ShardLoss>,
    /// The stores of the set, and an empty one for each member that it lacks.
    pub stores: BTreeMap<StoreId, RestoredStore>,
}

/// A store, and the part that has it.
type Copies<'a> = BTreeMap<StoreId, (&'a StoreCopy, &'a Manifest)>;

/// Fails if not even a restore that loses data is possible.
pub(crate) fn plan_restore(parts: &[&Manifest]) -> Result<RestorePlan> {
    let copies = index_copies(parts)?;
    let Some(&(first_copy, Manifest { settings, .. })) = copies.values().next() else {
        return Err(BackupError::Refused("the backup has no readable store".into()));
    };
    let get_name = |store: &StoreId| {
        copies.get(store).map_or_else(|| format!("store {store}"), |(copy, _)| copy.name.clone())
    };
    let set =
        CopySet::new(copies.iter().map(|(store, (copy, _))| (*store, &copy.summary.logs[..])));
    let mut old_copies = find_older_copies(&copies, &set, settings.replica_count);
    let mut is_mixed = !old_copies.is_empty();
    for (store, _) in copies.iter().filter(|(_, copy)| has_recorded_token(**copy) == Some(false)) {
        old_copies
            .entry(*store)
            .or_insert("has run since this copy, as the rendezvous directory shows".into());
    }
    is_mixed |= (1..copies.len()).contains(&old_copies.len());
    let unreadable = parts.iter().flat_map(|part| &part.unreadable_stores);
    let mut problems =
        Vec::from_iter(unreadable.map(|(name, cause)| format!("{name} is unusable: {cause}")));
    problems.extend(
        old_copies.iter().map(|(store, evidence)| format!("{} {evidence}", get_name(store))),
    );
    problems.extend(copies.values().filter_map(|(copy, _)| describe_incomplete_logs(copy)));
    let old_stores = BTreeSet::from_iter(old_copies.into_keys());

    let mut shards: BTreeSet<ShardId> = copies
        .values()
        .flat_map(|(copy, _)| &copy.summary.logs)
        .flat_map(LogSummary::iter_shards)
        .collect();
    shards.extend(settings.iter_data_shards().chain([ShardId::CONTROL]));
    let describe_store = |id, copy: &StoreCopy| RestoredStore {
        id,
        layout: copy.summary.layout,
        format_version: copy.summary.format_version,
        history: None,
        edits: Vec::new(),
    };
    let mut stores =
        BTreeMap::from_iter(copies.iter().map(|(&id, (copy, _))| (id, describe_store(id, copy))));
    let mut losses = Vec::new();
    for shard in shards {
        let refuse = |cause: String, problems: &[String]| {
            BackupError::Refused(
                [&[format!("no restore is possible, because {cause}")], problems]
                    .concat()
                    .join("\n  "),
            )
        };
        let plan = set.plan_shard(shard, &old_stores).ok_or_else(|| {
            refuse(format!("no store has an intact replica of shard {shard}"), &problems)
        })?;
        if shard == ShardId::CONTROL && is_mixed && plan.current_voters.is_empty() {
            // It would give out the ids of processes and spaces that the other shards already have.
            let cause = "every replica of the control shard may be older than other stores; remove the later copies";
            return Err(refuse(cause.into(), &problems));
        }
        for &store in &plan.missing_stores {
            stores.entry(store).or_insert_with(|| {
                problems
                    .push(format!("store {store} is missing; it has a replica of shard {shard}"));
                describe_store(store, first_copy)
            });
        }
        for (store, edit) in plan.edits {
            stores.get_mut(&store).expect("every member has a store").edits.push((shard, edit));
        }
        if !plan.is_lossless {
            losses.push(ShardLoss {
                shard: shard.to_string(),
                source: get_name(&plan.source),
                last_index: plan.last_index,
                lost_replicas: plan.lost_voters.iter().map(get_name).collect(),
                content: describe_content(shard.kind),
            });
        }
    }
    if !losses.is_empty() {
        problems.push(format!("{} shards have no majority of current replicas", losses.len()));
    }
    if problems.is_empty() {
        // Otherwise the control shard may lack a start that a store knows, or know one that it lacks.
        stores
            .values_mut()
            .for_each(|store| store.history.clone_from(&copies[&store.id].0.summary.history));
    }
    Ok(RestorePlan { problems, losses, stores })
}

/// Returns the problem of `copy`, if one of its logs ends before a mark that it once had.
pub(crate) fn describe_incomplete_logs(copy: &StoreCopy) -> Option<String> {
    let logs = copy.summary.list_incomplete_logs();
    (!logs.is_empty()).then(|| {
        let (name, logs) = (&copy.name, logs.join(", "));
        format!("{name} lacks acknowledged writes: the end of a log is damaged, or is an old copy ({logs})")
    })
}

fn describe_content(kind: ShardKind) -> &'static str {
    match kind {
        ShardKind::Control => "spaces, jobs, opens, checkpoints and finishes",
        ShardKind::Tuple => "puts, takes and the logs of calls",
        ShardKind::Chunk => "the data of large tuples and of checkpoints",
        ShardKind::Checkpoint => "the data of checkpoints",
    }
}

/// Fails unless the stores of `parts` are distinct, and of one history of one cluster.
fn index_copies<'a>(parts: &[&'a Manifest]) -> Result<Copies<'a>> {
    let mut copies = Copies::new();
    for (copy, part) in
        parts.iter().flat_map(|&part| part.stores.iter().map(move |copy| (copy, part)))
    {
        for (other, _) in copies.values() {
            let relation = match (&other.summary, &copy.summary) {
                (first, second) if first.cluster_id != second.cluster_id => {
                    "belong to different clusters"
                }
                (first, second) if first.id == second.id => "are copies of one store",
                (first, second)
                    if first
                        .get_served_history()
                        .zip(second.get_served_history())
                        .is_some_and(|(first, second)| first.conflicts_with(second)) =>
                {
                    "have continued separately from one copy of their cluster"
                }
                _ => continue,
            };
            let (first, second) = (&other.name, &copy.name);
            return Err(BackupError::Refused(format!(
                "the backup is mixed: {first} and {second} {relation}; remove the one that does not belong to it"
            )));
        }
        copies.insert(copy.summary.id, (copy, part));
    }
    Ok(copies)
}

/// Returns whether the rendezvous directory has a token of `copy` and the store has it too.
fn has_recorded_token((copy, part): (&StoreCopy, &Manifest)) -> Option<bool> {
    part.run_records.get(&copy.summary.id).map(|token| copy.summary.run_tokens.contains(token))
}

/// With `replica_count` 1, returns whether every start that `later` knows and `copy` lacks is one that a store in
/// `copies` has recorded as its own. The store of `copy` has then not started since, and was merely down.
fn has_stayed_down(copy: &StoreCopy, later: &StoreCopy, copies: &Copies<'_>) -> bool {
    let histories = copy.summary.get_served_history().zip(later.summary.get_served_history());
    let tokens = histories.and_then(|(own, later)| later.get_tokens_after(own.get_length()));
    let is_recorded =
        |token| copies.values().any(|(other, _)| other.summary.start_tokens.contains(token));
    tokens.is_some_and(|tokens| tokens.iter().all(is_recorded))
}

/// Returns the stores that may have run between their copy and that of another, each with the evidence.
fn find_older_copies(
    copies: &Copies<'_>,
    set: &CopySet<'_>,
    replica_count: u32,
) -> BTreeMap<StoreId, String> {
    let pairs =
        copies.values().flat_map(|&first| copies.values().map(move |&second| (first, second)));
    // Each clean stop and the next start change a record, so parts with equal records of all stores are from one time.
    let is_simultaneous =
        |first: &Manifest, second: &Manifest| first.run_records == second.run_records;
    let has_shared_records = copies.values().all(|(_, part)| part.seeds.is_empty());

    // A mark shows only the stores that the newer copy has heard from. A sole replica has no peer with
    // its marks, and with seeds or after a crash no record shows which other stores are as old as those. But each
    // start of a server lengthens the history.
    let mut newer_stores = set.find_old_stores();
    let lacks_records = copies.values().any(|copy| has_recorded_token(*copy).is_none());
    if replica_count == 1 || ((!has_shared_records || lacks_records) && !newer_stores.is_empty()) {
        for (own @ (copy, part), other @ (other_copy, other_part)) in pairs.clone() {
            let is_proven_current = is_simultaneous(part, other_part)
                && [own, other].map(has_recorded_token) == [Some(true); 2];
            let lengths = [copy, other_copy]
                .map(|copy| copy.summary.get_served_history().map(ClusterHistory::get_length));
            let was_down = replica_count == 1 && has_stayed_down(copy, other_copy, copies);
            if !is_proven_current
                && !was_down
                && matches!(lengths, [Some(length), Some(other_length)] if length < other_length)
            {
                newer_stores.entry(copy.summary.id).or_insert(other_copy.summary.id);
            }
        }
    }
    let mut old_copies = BTreeMap::from_iter(newer_stores.iter().map(|(store, newer_store)| {
        (*store, format!("is an older copy than {}", copies[newer_store].0.name))
    }));

    // A store that was already old when it was copied says nothing about the time of its part.
    let ordered_records = BTreeSet::from_iter(
        (newer_stores.iter())
            .filter(|(store, _)| has_recorded_token(copies[store]) != Some(false))
            .map(|(older, newer)| [older, newer].map(|store| &copies[store].1.run_records)),
    );
    let is_earlier = |first: &Manifest, second: &Manifest| {
        let [first, second] = [&first.run_records, &second.run_records];
        ordered_records.contains(&[first, second]) && !ordered_records.contains(&[second, first])
    };
    // A copy is current only if it has not run since, up to the time of every part that may be later.
    for ((copy, part), (other, other_part)) in pairs.filter(|_| has_shared_records) {
        if !is_simultaneous(part, other_part)
            && has_recorded_token((copy, other_part)) != Some(true)
            && !is_earlier(other_part, part)
        {
            old_copies.entry(copy.summary.id).or_insert_with(|| {
                format!(
                    "and {} were copied at different times: a server has started or stopped in between",
                    other.name
                )
            });
        }
    }
    old_copies
}
