//! Whether the processes of each rack would resume within the recovery deadline if it were lost now.

use std::collections::BTreeSet;

use serde::Serialize;
use tuplelog_protocol::gang::WorkerShape;
use tuplelog_protocol::ids::{ProcessId, StoreId};
use tuplelog_protocol::inspect::{AgentSummary, ClusterStatus, ServerState, ShardSummary};
use tuplelog_protocol::timing::CHECKPOINTS;

use super::flushes::round_up_to_seconds;

/// The loss of one rack.
#[derive(Clone, Debug, Serialize)]
pub struct RackRow {
    /// Its name.
    pub name: String,
    /// The number of processes that are assigned to its agents.
    pub process_count: u64,
    /// The free slots of the other racks, spare ones included.
    pub free_slot_count: u64,
    /// Whether `reasons` is empty.
    pub meets_recovery_deadline: bool,
    /// Why some process would not resume in time.
    pub reasons: Vec<String>,
}

/// Describes every rack that has a server or an agent.
pub(super) fn describe_racks(cluster: &ClusterStatus) -> Vec<RackRow> {
    let server_racks = cluster.servers.iter().map(|server| &server.descriptor.rack);
    let agent_racks = cluster.agents.iter().map(|agent| &agent.descriptor.rack);
    let racks: BTreeSet<_> = server_racks.chain(agent_racks).collect();
    racks.into_iter().map(|rack| describe_rack(cluster, rack)).collect()
}

fn describe_rack(cluster: &ClusterStatus, rack: &str) -> RackRow {
    let (own_agents, other_agents): (Vec<_>, Vec<_>) =
        cluster.agents.iter().partition(|agent| agent.descriptor.rack == rack);
    let process_count = own_agents.iter().map(|agent| u64::from(agent.process_count)).sum();
    let free_slot_count = other_agents.iter().copied().map(count_free_slots).sum();
    let slot_count: u64 = own_agents.iter().copied().map(count_assigned_slots).sum();
    let slot_reason = explain_unplaced_shapes(&own_agents, &other_agents).or_else(|| {
        (slot_count > free_slot_count).then(|| {
            format!("it has {process_count} processes, and the other racks have {free_slot_count} free slots")
        })
    });
    let reasons: Vec<_> = (explain_lost_majority(cluster, rack).into_iter())
        .chain(slot_reason)
        .chain(explain_slow_recovery(cluster, &own_agents))
        .collect();
    let meets_recovery_deadline = reasons.is_empty();
    RackRow {
        name: rack.to_owned(),
        process_count,
        free_slot_count,
        meets_recovery_deadline,
        reasons,
    }
}

/// Gives each gang and each worker with resources on `lost_agents` the first of `other_agents` that has capacity.
fn explain_unplaced_shapes(
    lost_agents: &[&AgentSummary],
    other_agents: &[&AgentSummary],
) -> Option<String> {
    let get_free_capacity = |agent: &&AgentSummary| {
        let resources = agent.descriptor.resources.saturating_sub(agent.used_resources);
        (count_free_slots(agent), resources, Vec::from_iter(agent.shapes.iter().map(|(id, _)| *id)))
    };
    let mut capacities = Vec::from_iter(other_agents.iter().map(get_free_capacity));
    let is_unplaced = |&&(id, shape): &&(ProcessId, WorkerShape)| {
        let slot_count = u64::from(shape.slots_per_machine);
        let capacity = capacities.iter_mut().find(|(free_count, resources, workers)| {
            *free_count >= slot_count
                && resources.contains(shape.resources)
                && !workers.contains(&id)
        });
        let Some((free_count, resources, workers)) = capacity else { return true };
        (*free_count, *resources) =
            (*free_count - slot_count, resources.saturating_sub(shape.resources));
        workers.push(id);
        false
    };
    let mut unplaced = lost_agents.iter().flat_map(|agent| &agent.shapes).filter(is_unplaced);
    let shape = WorkerShape { machine_count: 1, ..unplaced.next()?.1 };
    Some(format!(
        "{} machines of its workers would have no replacement in the other racks; the first needs {shape}",
        1 + unplaced.count()
    ))
}

/// A standby is no load: it has the slot that its process would need.
fn count_assigned_slots(agent: &AgentSummary) -> u64 {
    let further_slots =
        agent.shapes.iter().map(|(_, shape)| u64::from(shape.slots_per_machine) - 1);
    u64::from(agent.process_count) + further_slots.sum::<u64>()
}

fn count_free_slots(agent: &AgentSummary) -> u64 {
    let slot_count =
        u64::from(agent.descriptor.slot_count) + u64::from(agent.descriptor.spare_slot_count);
    if agent.is_up && !agent.is_draining {
        slot_count.saturating_sub(count_assigned_slots(agent))
    } else {
        0
    }
}

/// Without a leader the voters are unknown, and the members stand for them.
fn loses_majority(shard: &ShardSummary, survivors: &BTreeSet<StoreId>) -> bool {
    if !shard.voters.is_empty() {
        return !shard.is_quorum(|store| survivors.contains(store));
    }
    let members = &shard.placement.members;
    2 * members.iter().filter(|member| survivors.contains(&member.store)).count() <= members.len()
}

/// Returns the number of active servers outside `rack`, if that is too low for a drain of the rack.
pub fn find_shortfall_without_rack(cluster: &ClusterStatus, rack: &str) -> Option<usize> {
    let remaining = (cluster.servers.iter())
        .filter(|server| server.state == ServerState::Active && server.descriptor.rack != rack);
    let count = BTreeSet::from_iter(remaining.map(|server| &server.descriptor.name)).len();
    (count < cluster.settings.replica_count as usize).then_some(count)
}

/// Says why shards lack a replica although a server could take it.
pub(super) fn describe_awaited_racks(cluster: &ClusterStatus) -> Option<String> {
    let waiting = cluster.shards.iter().filter(|shard| !shard.awaited_racks.is_empty());
    let racks = BTreeSet::from_iter(waiting.clone().flat_map(|shard| &shard.awaited_racks));
    let drainable = racks.iter().find(|rack| find_shortfall_without_rack(cluster, rack).is_none());
    let alternative = drainable.map_or(String::new(), |rack| {
        format!(
            ", or give up a rack with `tuplelog node drain --rack {rack}`, after which the loss of \
             another can lose data"
        )
    });
    (!racks.is_empty()).then(|| {
        format!(
            "{} shards wait for a server with capacity in the racks {:?}, because no rack may have the \
             majority of a shard; start or add a server there{alternative}",
            waiting.count(),
            Vec::from_iter(&racks)
        )
    })
}

fn explain_lost_majority(cluster: &ClusterStatus, rack: &str) -> Option<String> {
    let survivors: BTreeSet<_> = (cluster.servers.iter())
        .filter(|server| server.is_up && server.descriptor.rack != rack)
        .map(|server| server.descriptor.store)
        .collect();
    let shard_count =
        cluster.shards.iter().filter(|shard| loses_majority(shard, &survivors)).count();
    if shard_count > 0 {
        return Some(format!("{shard_count} shards would have no majority"));
    }
    let shard_count =
        cluster.shards.iter().filter(|shard| needs_lagging_voter(shard, &survivors)).count();
    (shard_count > 0)
        .then(|| format!("{shard_count} shards would wait for a replica that is behind its leader"))
}

/// Such a shard commits nothing until that voter has caught up, and every recovery waits for it.
fn needs_lagging_voter(shard: &ShardSummary, survivors: &BTreeSet<StoreId>) -> bool {
    !shard.voters.is_empty()
        && !shard.is_quorum(|own| survivors.contains(own) && shard.current_voters.contains(own))
}

fn explain_slow_recovery(cluster: &ClusterStatus, agents: &[&AgentSummary]) -> Option<String> {
    let agent_ids: BTreeSet<_> = agents.iter().map(|agent| agent.descriptor.id).collect();
    let mut estimates = (cluster.flushes.slow_recoveries.iter())
        .filter(|(_, agent)| agent.is_some_and(|agent| agent_ids.contains(&agent)))
        .map(|(report, _)| report.estimate)
        .filter(|estimate| estimate.get_deadline_headroom(CHECKPOINTS.recovery_deadline).is_none());
    let slowest = estimates.next()?;
    let [total, detection, start, download, replay] = [
        slowest.get_total_time(),
        slowest.detection_time?,
        slowest.start_time.saturating_sub(slowest.early_start.first_saving),
        slowest.download_time,
        slowest.replay_time,
    ]
    .map(round_up_to_seconds);
    Some(format!(
        "{} processes would need up to {total} s: {detection} s of lease, {start} s to start the \
         program, {download} s to download, and {replay} s to replay, and a second crash",
        1 + estimates.count()
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::create_shard;

    #[test]
    fn member_that_is_being_copied_is_no_part_of_the_majority() {
        let mut shard = create_shard(&[1, 2]);
        let survivors = [2, 3].map(StoreId).into();
        assert!(!loses_majority(&shard, &survivors));
        shard.voters = [1, 2, 4].map(StoreId).into();
        assert!(loses_majority(&shard, &survivors));
    }

    #[test]
    fn voter_that_is_behind_is_no_part_of_the_majority() {
        let shard = create_shard(&[1, 2]);
        for (survivor_ids, expected) in [([1, 2], false), ([1, 3], true), ([2, 3], true)] {
            let survivors = survivor_ids.map(StoreId).into();
            assert_eq!(needs_lagging_voter(&shard, &survivors), expected, "{survivor_ids:?}");
        }
    }

    #[test]
    fn joint_change_needs_a_majority_of_each_voter_set() {
        for (new_ids, survivor_ids, expected) in [
            ([2, 3, 4], &[2, 3][..], false),
            ([1, 4, 5], &[1, 2, 3], true),
            ([1, 4, 5], &[1, 4, 5], true),
        ] {
            let sets = [[1, 2, 3], new_ids].map(|ids| Vec::from(ids.map(StoreId)));
            let mut shard = create_shard(&[]);
            shard.voters = Vec::from_iter(BTreeSet::from_iter(sets.concat()));
            shard.joint_voters = Some(Box::new(sets));
            let survivors = survivor_ids.iter().copied().map(StoreId).collect();
            assert_eq!(loses_majority(&shard, &survivors), expected, "{survivor_ids:?}");
        }
    }
}
