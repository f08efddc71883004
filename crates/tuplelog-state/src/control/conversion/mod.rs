//! Converts the final state of a log of the formats 1 to 7.
//!
//! The first leader logs the result, so this code may change between releases.

mod jobs;
mod processes;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tuplelog_migration::control as old;
use tuplelog_protocol::codec;
use tuplelog_protocol::format::with_format;
use tuplelog_protocol::job::{AgentDescriptor, AgentEpoch};
use tuplelog_protocol::space::{Space, SpaceVersion};

use super::agents::{Agent, Agents};
use super::feed::Feed;
use super::names::NameIndex;
use super::spaces::{SpaceRecord, Spaces};
use super::table::Table;
use super::{Cluster, ControlState, Tables};

pub(super) fn convert_state(old_state: &old::ControlState) -> ControlState {
    let old_tables = old_state.copy_migrated_tables();
    let tables = Tables {
        cluster: convert_cluster(&old_tables.cluster),
        spaces: convert_spaces(&old_tables.spaces),
        last_process: old_tables.last_process,
        last_group: old_tables.last_group,
        jobs: jobs::convert_jobs(&old_tables),
        agents: convert_agents(&old_tables.agents),
        feed: convert_feed(&old_tables.feed),
        ..Tables::default()
    };
    let mut state = ControlState { tables, unix_time: jobs::find_last_event_time(&old_tables) };
    state.convert_processes(&old_tables);
    old_tables.jobs.records.iter().for_each(|(&id, job)| state.settle_converted_job(id, job));
    // A new leader schedules, and answers every agent, without a notification.
    state.tables.agents.take_changed();
    state.tables.agents.needs_scheduling = false;
    state
}

/// Converts a value whose type has kept its encoding since format 7.
fn transcode<T: DeserializeOwned>(old_value: &impl Serialize) -> T {
    with_format(7, || codec::decode(&codec::encode(old_value)))
        .expect("the type has the encoding of format 7")
}

fn convert_cluster(cluster: &old::Cluster) -> Cluster {
    Cluster {
        settings: transcode(&cluster.settings),
        is_initialized: cluster.is_initialized,
        servers: transcode(&cluster.servers),
        removed_servers: transcode(&cluster.removed_servers),
        placements: transcode(&cluster.placements),
        last_replica: cluster.last_replica,
        map_version: cluster.map_version,
        history: transcode(&cluster.history),
        history_lengths: transcode(&cluster.history_lengths),
        drained_stores: Default::default(),
    }
}

fn convert_space(old::spaces::SpaceRecord { space, .. }: &old::spaces::SpaceRecord) -> Space {
    Space {
        id: space.id,
        name: space.name.clone(),
        tuple_shard_count: space.tuple_shard_count,
        chunk_shard_count: space.chunk_shard_count,
        checkpoint_shard_count: 0,
        tag_spread: space.tag_spread,
        settings: transcode(&space.settings),
        version: match (space.ignores_vector_order, space.has_atomic_long_batches) {
            (false, _) => SpaceVersion::Format3,
            (true, false) => SpaceVersion::Format4,
            (true, true) => SpaceVersion::Format5,
        },
    }
}

/// The names are added with the processes.
fn convert_spaces(spaces: &old::spaces::Spaces) -> Spaces {
    let convert_record = |record: &old::spaces::SpaceRecord| SpaceRecord {
        space: convert_space(record),
        process_ids: record.process_ids.iter().cloned().collect(),
        is_of_format_3: record.is_of_format_3,
        legacy_group_digests: Table::new(),
        is_reserved: record.is_reserved,
        names: NameIndex::default(),
    };
    Spaces {
        last_id: spaces.last_id,
        records: spaces.records.iter().map(|(&id, record)| (id, convert_record(record))).collect(),
        ids: transcode(&spaces.ids),
    }
}

/// The assignments and the queue are added with the workers.
fn convert_agents(agents: &old::agents::Agents) -> Agents {
    // Each list loses its standbys and its finished workers.
    let list_version = agents.last_list_version + 1;
    let convert_agent = |agent: &old::Agent| Agent {
        descriptor: AgentDescriptor {
            id: agent.descriptor.id,
            name: agent.descriptor.name.clone(),
            rack: agent.descriptor.rack.clone(),
            slot_count: agent.descriptor.slot_count,
            spare_slot_count: agent.descriptor.spare_slot_count,
            epoch: AgentEpoch::default(),
            resources: Default::default(),
        },
        is_lost: agent.is_lost,
        list_version,
        processes: Table::new(),
        standbys: Table::new(),
        list_bytes: 0,
        index_in_rack: agent.index_in_rack,
        is_draining: agent.is_draining,
        reservations: Table::new(),
    };
    Agents {
        records: agents.records.iter().map(|(&id, agent)| (id, convert_agent(agent))).collect(),
        rack_sizes: transcode(&agents.rack_sizes),
        last_list_version: list_version,
        ..Agents::default()
    }
}

fn convert_feed(feed: &old::feed::Feed) -> Feed {
    Feed {
        version: feed.version,
        changes: transcode(&feed.changes),
        checkpoint_versions: transcode(&feed.checkpoint_versions),
        end_versions: feed.end_versions.iter().copied().collect(),
        compacted_version: feed.compacted_version,
        finished: feed.finished.iter().cloned().collect(),
        deleted_spaces: feed.deleted_spaces.iter().copied().collect(),
    }
}
