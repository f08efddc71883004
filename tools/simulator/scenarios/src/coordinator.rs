//! What a server does in the background. A scenario chooses when.

use std::time::Duration;

use tuplelog_protocol::admission::Priority;
use tuplelog_protocol::cluster::{
    ClusterSettings, DiskCapacity, HeartbeatReply, LeadershipStatus, Pressure, ReplicaStatus,
    ServerDescriptor, ServerHeartbeat,
};
use tuplelog_protocol::control::{ControlRequest, ControlResponse, SpaceTableVersion};
use tuplelog_protocol::directory::MapCopy;
use tuplelog_protocol::ids::{LogIndex, MapVersion, ShardId};
use tuplelog_protocol::inspect::{Inspection, Report, ShardStatistics};
use tuplelog_protocol::message::{Request, Response};
use tuplelog_protocol::space::{KeyRouting, SpaceSettings};

use crate::cluster::{
    CHECKPOINT_SHARD_COUNT, CHUNK_SHARD_COUNT, Cluster, SPACE_NAME, TUPLE_SHARD_COUNT,
};
use crate::shard::STORE;

const MAX_HEARTBEAT_COUNT: usize = 20;

impl Cluster {
    /// Sends a request that the control shard must accept with a response of its own.
    pub fn send_control_request(&mut self, request: ControlRequest) -> ControlResponse {
        match self.send_request(ShardId::CONTROL, request.into()) {
            Ok(Response::Control(response)) => *response,
            result => panic!("the control shard answered {result:?}"),
        }
    }

    /// Brings the control feed of every shard up to date.
    pub fn deliver_feed(&mut self) {
        for shard in self.list_shards() {
            while let Some(backlog) = self.shards[&shard].get_backlog()
                && let request = (ControlRequest::GetFeed { after: backlog.feed_cursor })
                && let ControlResponse::Feed(update) = self.send_control_request(request)
                && update.to > update.from
            {
                assert_eq!(
                    self.send_request(shard, Request::ApplyFeed(update)),
                    Ok(Response::Done)
                );
            }
        }
    }

    /// Empties the outbox of every tuple shard.
    pub fn deliver_releases(&mut self) {
        for shard in (0..TUPLE_SHARD_COUNT).map(ShardId::tuple) {
            while self.shards[&shard].get_backlog().is_some_and(|backlog| backlog.has_releases)
                && let Ok(Response::Releases(batch)) =
                    self.send_request(shard, Request::ListReleases)
            {
                let releases = (batch.values.iter().flat_map(|value| value.chunks()))
                    .map(|(chunk_shard, chunk)| (chunk_shard, Request::ReleaseChunks(vec![chunk])));
                for (shard, request) in
                    releases.chain([(shard, Request::AcknowledgeReleases(batch.end))])
                {
                    assert_eq!(self.send_request(shard, request), Ok(Response::Done));
                }
            }
        }
    }

    /// Returns the answer of `shard` to `inspection`.
    pub fn inspect_shard(&mut self, shard: ShardId, inspection: Inspection) -> Report {
        match self.send_request(shard, Request::Inspect(inspection)) {
            Ok(Response::Report(report)) => *report,
            result => panic!("shard {shard} answered {result:?}"),
        }
    }

    /// Sums one counter over the tuple and chunk shards.
    pub fn sum_statistic(&mut self, get_counter: fn(ShardStatistics) -> u64) -> u64 {
        let shards = self.list_shards().into_iter().filter(|&shard| shard != ShardId::CONTROL);
        let counters =
            shards.map(|shard| match self.inspect_shard(shard, Inspection::Statistics) {
                Report::Statistics(statistics) => get_counter(statistics),
                report => panic!("shard {shard} answered {report:?}"),
            });
        counters.sum()
    }

    /// Returns the routing of the space, which it creates if needed.
    pub fn get_routing(&mut self) -> KeyRouting {
        let (name, settings) = (SPACE_NAME.to_owned(), SpaceSettings::default());
        let version = SpaceTableVersion::default();
        match self.send_control_request(ControlRequest::CreateSpace { name, settings, version }) {
            ControlResponse::Spaces(spaces) => KeyRouting::new(&spaces[0]),
            response => panic!("the control shard answered {response:?}"),
        }
    }

    /// Registers the server, and reports each placement as converged until the cluster serves.
    pub(crate) fn initialize_control_shard(&mut self) {
        for _ in 0..MAX_HEARTBEAT_COUNT {
            self.send_heartbeat();
            if let ControlResponse::Status(status) =
                self.send_control_request(ControlRequest::GetStatus)
                && status.is_initialized
            {
                return;
            }
            self.advance_time(Duration::from_millis(500));
        }
        panic!("the cluster is not initialized after {MAX_HEARTBEAT_COUNT} heartbeats");
    }

    /// Tells the control leader of the server, as that does twice a second.
    pub fn send_heartbeat(&mut self) {
        let request = ControlRequest::ServerHeartbeat(self.build_heartbeat());
        if let ControlResponse::Heartbeat(HeartbeatReply { directory: Some(update), .. }) =
            self.send_control_request(request)
            && let Some(map) = update.map.and_then(|map| MapCopy::default().apply_update(map))
        {
            self.map = map;
        }
    }

    fn build_heartbeat(&mut self) -> ServerHeartbeat {
        let map = &self.map;
        let replicas = self.list_routes().into_iter().filter_map(|route| {
            let placement =
                map.placements.iter().find(|placement| placement.shard == route.shard)?;
            let leadership = LeadershipStatus {
                current_learners: Vec::new(),
                joint_voters: None,
                command_count: 0,
                converged_version: placement.version,
                current_voters: vec![STORE],
            };
            Some(ReplicaStatus {
                route,
                replica: placement.members[0].replica,
                applied_index: LogIndex(1),
                payload_bytes: 0,
                memory_bytes: 0,
                leadership: Some(leadership),
            })
        });
        ServerHeartbeat {
            server: ServerDescriptor { store: STORE, name: "server".into(), rack: "rack".into() },
            settings: ClusterSettings {
                tuple_shard_count: TUPLE_SHARD_COUNT,
                chunk_shard_count: CHUNK_SHARD_COUNT,
                checkpoint_shard_count: CHECKPOINT_SHARD_COUNT,
                ..ClusterSettings::new(1)
            },
            map_version: MapVersion(0),
            directory: Some(Default::default()),
            address: None,
            history: Default::default(),
            placement_versions: Default::default(),
            replicas: replicas.collect(),
            failed_replicas: Vec::new(),
            renewals: std::mem::take(&mut self.renewals),
            health: Default::default(),
            copied_bytes: 0,
            disk_used_bytes: 0,
            disk_capacity_bytes: 1 << 40,
            disk_capacity: DiskCapacity {
                checkpoint_bytes: self.available.disk[Priority::Checkpoint].max(0) as u64,
                put_bytes: 0,
                ..DiskCapacity::UNLIMITED
            },
            available: self.available.into(),
            reservation: Default::default(),
            memory_limits: [u64::MAX].into(),
            pressure: Pressure::Normal,
        }
    }
}
