//! Builds a [`StatusReport`] from the answers of the shards.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use tuplelog_protocol::cluster::{Member, Pressure, ServerState};
use tuplelog_protocol::health::{DiskFault, EvictionCause};
use tuplelog_protocol::ids::{ShardId, StoreId};
use tuplelog_protocol::inspect::{
    AgentSummary, ClusterStatus, Inspection, Report, ServerSummary, ShardStatistics, ShardSummary,
};
use tuplelog_protocol::message::{Response, ServerRequest};
use tuplelog_transport::RequestError;

use super::links::list_link_problems;
use super::report::{AgentRow, ServerRow, ShardRow, StatusReport};
use super::{format_variant, inspect_shards};
use crate::client::{Admin, AdminError};

const MAX_LISTED_SHARD_COUNT: usize = 8;

/// Returns the status of the cluster within twice the timeout of `admin`, whatever is down, and a multiple of
/// that with many shards. It fails only if the cluster refuses the client.
pub async fn get_status(admin: &Admin) -> Result<StatusReport, RequestError> {
    let (cluster, shard_ids) = find_shards(admin).await?;
    let time = Instant::now();
    let has_all_leaders = (cluster.as_ref())
        .is_some_and(|cluster| cluster.shards.iter().all(|shard| shard.leader.is_some()));
    let (reports, remedy) =
        tokio::join!(inspect_shards(admin, &shard_ids, Inspection::Statistics), async {
            if has_all_leaders { None } else { admin.find_remedy().await }
        },);
    let mut shards = vec![describe_shard(ShardId::CONTROL, cluster.as_ref(), None)];
    shards.extend(shard_ids.into_iter().zip(reports).map(|(id, report)| match report {
        Some(Report::Statistics(counters)) => describe_shard(id, cluster.as_ref(), Some(counters)),
        _ => describe_shard(id, cluster.as_ref(), None),
    }));
    let mut problems = match admin.check_discovery() {
        Ok(()) => list_problems(cluster.as_ref(), &shards),
        Err(error) => vec![error.to_string()],
    };
    problems.splice(..0, admin.dialer.find_refusal().map(|refusal| refusal.to_string()));
    problems.extend(remedy);
    let unavailable_shard_count = shards.iter().filter(|shard| !shard.available).count();
    let removed_servers = cluster.iter().flat_map(|cluster| &cluster.removed_servers);
    let servers = cluster.as_ref().map(describe_servers).unwrap_or_default();
    let racks = cluster.as_ref().map(super::racks::describe_racks);
    Ok(StatusReport {
        healthy: problems.is_empty(),
        serving: unavailable_shard_count == 0
            && cluster.as_ref().is_some_and(|cluster| cluster.is_initialized),
        problems,
        under_replicated_shard_count: shards.iter().filter(|row| is_under_replicated(row)).count(),
        unavailable_shard_count,
        copied_bytes_total: servers.iter().map(|server| server.copied_bytes).sum(),
        totals: shards
            .iter()
            .filter_map(|shard| shard.statistics)
            .fold(Default::default(), add_statistics),
        flushes: cluster.as_ref().map(|cluster| cluster.flushes.clone().into()).unwrap_or_default(),
        meets_recovery_deadline: (racks.as_ref())
            .map(|racks| racks.iter().all(|rack| rack.meets_recovery_deadline)),
        racks: racks.unwrap_or_default(),
        servers,
        removed_servers: removed_servers.map(|server| server.name.clone()).collect(),
        agents: cluster.as_ref().map(describe_agents).unwrap_or_default(),
        recovery_targets: (cluster.iter())
            .flat_map(|cluster| cluster.recovery_targets.iter().cloned().map(Into::into))
            .collect(),
        spares: cluster.iter().flat_map(|cluster| cluster.spares.clone()).collect(),
        peer_checkpoint_warnings: (cluster.iter())
            .flat_map(|cluster| cluster.peer_checkpoint_warnings.clone())
            .collect(),
        shards,
        idle_time: cluster.as_ref().map(|cluster| cluster.idle_time).unwrap_or_default(),
        time,
    })
}

/// Returns the answer of the control shard, and the other shards. Without that answer, the routes
/// of any server name them.
async fn find_shards(admin: &Admin) -> Result<(Option<ClusterStatus>, Vec<ShardId>), RequestError> {
    let (status, routes) = tokio::join!(
        admin.get_cluster_status(),
        tokio::time::timeout(
            admin.timeout,
            admin.client.request_any_server(ServerRequest::GetRoutes(vec![]))
        ),
    );
    let (cluster, mut shards): (_, Vec<ShardId>) = match (status, routes) {
        (Err(AdminError::Request(error)), _) => return Err(error),
        (Ok(cluster), _) => {
            let shards = cluster.shards.iter().map(|shard| shard.placement.shard).collect();
            (Some(cluster), shards)
        }
        (_, Ok(Ok(Response::Routes(routes)))) => {
            (None, routes.iter().map(|route| route.shard).collect())
        }
        _ => (None, Vec::new()),
    };
    shards.retain(|&shard| shard != ShardId::CONTROL);
    shards.sort_unstable();
    Ok((cluster, shards))
}

fn describe_shard(
    id: ShardId,
    cluster: Option<&ClusterStatus>,
    statistics: Option<ShardStatistics>,
) -> ShardRow {
    let summary = cluster.and_then(|all| all.shards.iter().find(|row| row.placement.shard == id));
    let get_name = |store: StoreId| {
        let server = cluster?.servers.iter().find(|server| server.descriptor.store == store)?;
        Some(server.descriptor.name.clone())
    };
    let members = summary.iter().flat_map(|summary| &summary.placement.members);
    ShardRow {
        id,
        name: id.to_string(),
        available: if id == ShardId::CONTROL { cluster.is_some() } else { statistics.is_some() },
        leader: summary.and_then(|summary| get_name(summary.leader?)),
        servers: members.filter_map(|member| get_name(member.store)).collect(),
        current_replica_count: summary.map_or(0, |summary| summary.current_voters.len() as u32),
        target_replica_count: summary.map_or(0, |summary| summary.target_replica_count),
        statistics,
    }
}

fn is_under_replicated(shard: &ShardRow) -> bool {
    !shard.available || shard.current_replica_count < shard.target_replica_count.max(1)
}

/// Returns the servers in order of name, with `server-2` before `server-10`.
pub fn describe_servers(cluster: &ClusterStatus) -> Vec<ServerRow> {
    let mut rows: Vec<_> =
        cluster.servers.iter().map(|row| describe_server(row, cluster)).collect();
    rows.sort_by_cached_key(|row| (row.name.len(), row.name.clone()));
    rows
}

/// Returns the agents in order of name, with `agent-2` before `agent-10`.
pub fn describe_agents(cluster: &ClusterStatus) -> Vec<AgentRow> {
    let mut rows: Vec<_> = cluster.agents.iter().map(describe_agent).collect();
    rows.sort_by_cached_key(|row| (row.name.len(), row.name.clone()));
    rows
}

fn describe_server(server: &ServerSummary, cluster: &ClusterStatus) -> ServerRow {
    let store = server.descriptor.store;
    let placements = cluster.shards.iter().map(|shard| &shard.placement);
    let members = placements.flat_map(|row| row.members.iter().chain(&row.retiring));
    ServerRow {
        name: server.descriptor.name.clone(),
        rack: server.descriptor.rack.clone(),
        store: store.to_string(),
        up: server.is_up,
        state: format_variant(server.state),
        pressure: server.pressure.get_reported_level().1.to_owned(),
        eviction: server.eviction.map(|cause| match cause {
            EvictionCause::SlowDisk => "slow_disk".into(),
            cause => format_variant(cause),
        }),
        replica_count: members.filter(|member| member.store == store).count(),
        leader_count: cluster.shards.iter().filter(|shard| shard.leader == Some(store)).count(),
        copied_bytes: server.copied_bytes,
        disk_used_bytes: server.disk_used_bytes,
        disk_capacity_bytes: server.disk_capacity_bytes,
    }
}

fn describe_agent(agent: &AgentSummary) -> AgentRow {
    let free = agent.descriptor.resources.saturating_sub(agent.used_resources);
    AgentRow {
        name: agent.descriptor.name.clone(),
        rack: agent.descriptor.rack.clone(),
        up: agent.is_up,
        state: match (agent.is_draining, &agent.quarantine_reason) {
            (true, _) => "draining",
            (false, Some(_)) => "quarantined",
            (false, None) => "active",
        },
        quarantine_reason: agent.quarantine_reason.clone(),
        process_count: agent.process_count,
        used_slot_count: agent.used_slot_count,
        free_cores: free.core_count,
        free_memory_bytes: free.memory_bytes,
        free_gpus: free.gpu_count,
        slot_count: agent.descriptor.slot_count,
        spare_slot_count: agent.descriptor.spare_slot_count,
    }
}

fn list_problems(cluster: Option<&ClusterStatus>, shards: &[ShardRow]) -> Vec<String> {
    let mut problems = Vec::new();
    if let Some(names) = join_names(shards.iter().filter(|shard| !shard.available)) {
        problems.push(format!(
            "no answer from {names}; a shard needs a majority of its servers, so start the stopped \
             ones and check the network"
        ));
    }
    let Some(cluster) = cluster else {
        problems.push("servers, agents and redundancy are unknown without control-0".into());
        return problems;
    };
    if !cluster.is_initialized {
        let names =
            BTreeSet::from_iter(cluster.servers.iter().map(|server| &server.descriptor.name));
        problems.push(format!(
            "the cluster is initializing; {} of its {} initial servers have registered",
            names.len(),
            cluster.settings.initial_server_count
        ));
        if names.len() < cluster.servers.len() {
            problems.push(
                "servers with equal names count once; restart them with distinct values of --name"
                    .into(),
            );
        }
    }
    problems.extend(list_link_problems(cluster));
    let degraded = shards.iter().filter(|shard| shard.available && is_under_replicated(shard));
    if let Some(names) = join_names(degraded) {
        problems.push(format!("replicas of {names} are missing or catching up"));
    }
    problems.extend(describe_lagging_server(&cluster.servers, &cluster.shards));
    problems.extend(describe_silent_agents(&cluster.agents));
    problems.extend(super::racks::describe_awaited_racks(cluster));
    problems.extend(
        cluster.servers.iter().filter_map(|server| {
            describe_server_problem(server, &cluster.servers, &cluster.shards)
        }),
    );
    problems
}

/// Names the running server with most voters that are behind their leaders.
fn describe_lagging_server(servers: &[ServerSummary], shards: &[ShardSummary]) -> Option<String> {
    let mut counts = BTreeMap::<StoreId, usize>::new();
    for shard in shards {
        for voter in shard.voters.iter().filter(|voter| !shard.current_voters.contains(voter)) {
            *counts.entry(*voter).or_default() += 1;
        }
    }
    let running = servers.iter().filter(|server| server.is_up).map(|server| &server.descriptor);
    let lagging =
        Vec::from_iter(running.filter_map(|own| Some((counts.get(&own.store)?, &own.name))));
    let (count, name) = lagging.iter().max()?;
    Some(match lagging.len() {
        1 => format!(
            "{count} replicas on {name} are behind their leaders; if that lasts, check its link and \
             its disk, and that another server can take them"
        ),
        server_count => format!(
            "replicas on {server_count} servers are behind their leaders, {count} of them on {name}; \
             if that lasts, lower the load or add servers"
        ),
    })
}

/// Agents that all fall silent together keep their processes, so no recovery shows the fault.
fn describe_silent_agents(agents: &[AgentSummary]) -> Option<String> {
    let process_count: u64 = agents.iter().map(|agent| u64::from(agent.process_count)).sum();
    (process_count > 0 && agents.iter().all(|agent| !agent.is_up)).then(|| {
        format!(
            "none of {} agents is up, and they have {process_count} processes; start the agents, or \
             check the network between them and the servers",
            agents.len()
        )
    })
}

fn describe_server_problem(
    server: &ServerSummary,
    servers: &[ServerSummary],
    shards: &[ShardSummary],
) -> Option<String> {
    let name = &server.descriptor.name;
    match server.disk_fault {
        Some(DiskFault::Hung(stall)) => {
            return Some(format!(
                "the disk of {name} has not completed an operation for {} s, so its replicas count \
                 as lost; repair or replace that disk",
                stall.as_secs()
            ));
        }
        Some(DiskFault::Slow { latency, reference_latency }) if server.is_up => {
            return Some(format!(
                "the disk of {name} is slow, at {latency:.0?} for an operation against \
                 {reference_latency:.0?} on other servers, so {name} leads no shard; repair that \
                 disk, or move its replicas with `tuplelog node drain {name}`"
            ));
        }
        _ => {}
    }
    let placements = shards.iter().map(|shard| &shard.placement);
    let is_own = |member: &Member| member.store == server.descriptor.store;
    let is_member = placements.clone().flat_map(|placement| &placement.members).any(is_own);
    let is_lost = server.state == ServerState::Lost;
    if server.is_up {
        let lacks_member = |shard: &ShardSummary| {
            shard.placement.members.len() < shard.target_replica_count as usize
        };
        if is_lost && (is_member || shards.iter().any(lacks_member)) {
            return Some(format!(
                "{name} is running, but is declared lost and gets no replicas; if its data is intact, run \
                 `tuplelog node activate {name}`"
            ));
        }
        return (server.pressure >= Pressure::Full).then(|| {
            format!("{name} is full, so puts wait; take tuples, checkpoint, or add servers")
        });
    }
    if is_member {
        let has_successor =
            servers.iter().any(|other| other.is_up && other.descriptor.name == *name);
        return Some(match (has_successor, is_lost) {
            (true, _) => format!(
                "{name} has a new store, and the replicas of its previous one are being rebuilt"
            ),
            (false, true) => format!(
                "{name} is declared lost, and its replicas are rebuilt if another server can take them; \
                 otherwise add one, or restart {name} and run `tuplelog node activate {name}`"
            ),
            (false, false) => {
                format!("{name} is down; restart it, or use `tuplelog node declare-lost`")
            }
        });
    }
    // Its successor is promoted first, so one more loss would leave 2 of 4 voters.
    (placements.flat_map(|placement| &placement.retiring).any(is_own)).then(|| {
        format!("a store of {name} is down, and its removal from its shards is incomplete")
    })
}

fn join_names<'a>(shards: impl Iterator<Item = &'a ShardRow>) -> Option<String> {
    let names: Vec<&str> = shards.map(|shard| shard.name.as_str()).collect();
    match names.len() {
        0 => None,
        1..=MAX_LISTED_SHARD_COUNT => Some(names.join(", ")),
        count => Some(format!("{count} shards")),
    }
}

fn add_statistics(left: ShardStatistics, right: ShardStatistics) -> ShardStatistics {
    ShardStatistics {
        tuple_count: left.tuple_count + right.tuple_count,
        live_bytes: left.live_bytes + right.live_bytes,
        retained_bytes: left.retained_bytes + right.retained_bytes,
        determinant_count: left.determinant_count + right.determinant_count,
        session_count: left.session_count + right.session_count,
        waiter_count: left.waiter_count + right.waiter_count,
        pending_release_count: left.pending_release_count + right.pending_release_count,
        chunk_count: left.chunk_count + right.chunk_count,
        checkpoint_bytes: left.checkpoint_bytes + right.checkpoint_bytes,
        operation_count: left.operation_count + right.operation_count,
        attempt_count: left.attempt_count + right.attempt_count,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{create_server, create_shard};

    #[test]
    fn replaced_store_is_a_problem_while_it_is_down_and_may_still_vote() {
        let old = create_server(4);
        let mut shards = [create_shard(&[1, 2, 3])];
        let stopped = ServerSummary { is_up: false, ..old.clone() };
        assert_eq!(describe_server_problem(&stopped, &[], &shards), None);

        let member = Member { replica: Default::default(), store: StoreId(4) };
        shards[0].placement.retiring.push(member);
        assert_eq!(describe_server_problem(&old, &[], &shards), None);
        assert!(describe_server_problem(&stopped, &[], &shards).is_some());
    }

    #[test]
    fn remedy_for_a_server_follows_its_state() {
        let shards = [create_shard(&[1, 2, 3])];
        let describe_problem = |store, is_up, state, servers: &[ServerSummary]| {
            let server = ServerSummary { is_up, state, ..create_server(store) };
            describe_server_problem(&server, servers, &shards).unwrap_or_default()
        };
        assert!(describe_problem(1, false, ServerState::Active, &[]).contains("declare-lost"));
        for is_up in [false, true] {
            assert!(describe_problem(1, is_up, ServerState::Lost, &[]).contains("node activate"));
            assert_eq!(describe_problem(4, is_up, ServerState::Lost, &[]), "");
        }
        let successors = [create_server(1)];
        assert!(describe_problem(1, false, ServerState::Active, &successors).contains("new store"));
    }
}
