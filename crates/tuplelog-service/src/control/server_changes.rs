//! The changes that operators make to servers, and the guard of a declared loss.

use tuplelog_protocol::control::{ControlResponse, ServerChange};
use tuplelog_protocol::health::DiskFault;
use tuplelog_protocol::ids::{ShardId, StoreId};
use tuplelog_protocol::inspect::{ServerState, ServerSummary, ShardSummary};
use tuplelog_protocol::message::{BusyCause, Refusal};
use tuplelog_state::control::ClusterCommand;

use super::ControlService;
use crate::{Leader, Origin};

impl ControlService {
    pub(super) fn change_server(
        &mut self,
        leader: &mut impl Leader<Self>,
        origin: Origin,
        store: StoreId,
        change: ServerChange,
    ) {
        let (cluster, now) = (leader.state().cluster(), self.clock.now());
        // Without the settings, nothing shows how many servers a drain must leave.
        if cluster.settings().is_none() {
            return leader.reply(origin, Err(Refusal::Busy(BusyCause::Initializing)));
        }
        if let ServerChange::DeclareLost { is_running } = change {
            // The command must apply to the servers and placements that the guard has seen.
            if self.unapplied_cluster_command_count > 0 {
                return leader.reply(origin, Err(Refusal::Busy(BusyCause::Overloaded)));
            }
            let servers = self.servers.summarize_servers(cluster, &self.health, now);
            let shards = self.servers.summarize_shards(cluster, &self.health, now);
            if let Some(shard) = find_shard_without_majority(&servers, &shards, store, is_running) {
                return leader.reply(origin, Ok(ControlResponse::NoMajority(shard).into()));
            }
        }
        self.propose_cluster_command(
            leader,
            ClusterCommand::ChangeServer(store, change),
            Some(origin),
        );
    }
}

/// Returns a shard of `store` that does not serve without it. A member that is down, stalled, declared
/// lost, replaced or still joining is no part of a majority, and only a leader proves that there is one.
fn find_shard_without_majority(
    servers: &[ServerSummary],
    shards: &[ShardSummary],
    store: StoreId,
    is_running: bool,
) -> Option<ShardId> {
    let is_usable = |server: &&ServerSummary| {
        server.is_up
            && !matches!(server.disk_fault, Some(DiskFault::Hung(_)))
            && server.state != ServerState::Lost
    };
    let is_remaining = |voter: StoreId| {
        voter != store
            && (servers.iter().filter(is_usable)).any(|own| own.descriptor.store == voter)
    };
    // Such a member may be in the majority of the leader, which then proves nothing of the others.
    let is_lost_but_running = |voter: StoreId| {
        let is_lost = |own: &&ServerSummary| own.is_up && own.state == ServerState::Lost;
        (voter == store && is_running)
            || servers.iter().filter(is_lost).any(|own| own.descriptor.store == voter)
    };
    let lacks_majority = |summary: &&ShardSummary| {
        let ShardSummary { placement, leader, current_voters, .. } = summary;
        let has_replica = |voter| {
            placement.members.iter().chain(&placement.retiring).any(|member| member.store == voter)
        };
        let has_lost_voter =
            current_voters.iter().any(|&voter| has_replica(voter) && is_lost_but_running(voter));
        let is_current =
            |&voter: &StoreId| current_voters.contains(&voter) && !is_lost_but_running(voter);
        has_replica(store)
            && (leader.is_none_or(|leader| leader == store && !is_running)
                || (has_lost_voter && !summary.is_quorum(is_current))
                || !summary.is_quorum(|&voter| has_replica(voter) && is_remaining(voter)))
    };
    shards.iter().find(lacks_majority).map(|shard| shard.placement.shard)
}

#[cfg(test)]
mod tests {
    use tuplelog_protocol::cluster::Member;
    use tuplelog_protocol::cluster::{Pressure, ServerDescriptor, ShardPlacement};
    use tuplelog_protocol::ids::{PlacementVersion, ReplicaId};

    use super::*;

    fn create_server(id: u64) -> ServerSummary {
        ServerSummary {
            descriptor: ServerDescriptor { store: StoreId(id), name: "".into(), rack: "".into() },
            state: ServerState::Active,
            is_up: true,
            disk_fault: None,
            eviction: None,
            copied_bytes: 0,
            disk_used_bytes: 0,
            disk_capacity_bytes: 0,
            pressure: Pressure::Normal,
        }
    }

    /// Returns a shard on the stores 1, 2 and 3, which store 2 leads.
    fn create_shard(current_ids: &[u64]) -> ShardSummary {
        let members = [1, 2, 3].map(|id| Member { replica: ReplicaId(id), store: StoreId(id) });
        ShardSummary {
            placement: ShardPlacement {
                shard: ShardId::CONTROL,
                version: PlacementVersion(2),
                members: members.into(),
                retiring: Vec::new(),
                preferred_leader: None,
            },
            leader: Some(StoreId(2)),
            voters: members.map(|member| member.store).into(),
            current_voters: current_ids.iter().copied().map(StoreId).collect(),
            target_replica_count: 3,
            joint_voters: None,
            awaited_racks: Vec::new(),
        }
    }

    #[test]
    fn lost_target_of_a_repair_is_not_needed_for_a_majority() {
        let servers = [1, 2, 3, 4].map(|id| ServerSummary { is_up: id < 3, ..create_server(id) });
        let mut shard = create_shard(&[1, 2]);
        shard.placement.members.push(Member { replica: Default::default(), store: StoreId(4) });
        assert_eq!(find_shard_without_majority(&servers, &[shard], StoreId(4), false), None);
    }

    #[test]
    fn replica_that_is_rebuilt_in_place_is_no_part_of_the_majority_without_a_running_store() {
        let servers = [1, 2, 3].map(create_server);
        for (current_ids, expected) in
            [(&[1, 2, 3][..], None), (&[2, 3], None), (&[1, 2], Some(ShardId::CONTROL))]
        {
            let shards = [create_shard(current_ids)];
            assert_eq!(find_shard_without_majority(&servers, &shards, StoreId(1), true), expected);
        }
    }
}
