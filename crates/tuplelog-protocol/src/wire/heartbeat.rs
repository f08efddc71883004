//! How the control leader learns which worker machines run.
//!
//! An agent sends a [`Heartbeat`] in each tick to two *home servers*. Each of those tells the leader for
//! how long its senders have been silent. None of it is stored.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::cluster::{LeaseHolder, ShardRoute};
use crate::health::LinkReport;
use crate::ids::StoreId;

/// Shows that its sender runs, and renews its lease. It is never repeated, because the next follows soon.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// An agent, or the shim of a worker whose agent does not run.
    pub sender: LeaseHolder,
    /// What an agent has measured, if that is due.
    pub report: Option<LinkReport>,
    /// What the home does beside forwarding it.
    pub kind: HeartbeatKind,
    /// The digest of the [`ServerList`] that the sender has.
    pub list_digest: u64,
}

/// What a [`Heartbeat`] asks of a home server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HeartbeatKind {
    /// Nothing.
    Plain,
    /// To answer with its [`HomeStatus`].
    Query,
    /// To forget the sender, which moves to another home. Its silence here would make it suspected.
    Last,
}

/// The answer of a home server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HomeStatus {
    /// Whether the control leader answers its reports.
    pub is_forwarding: bool,
    /// The best route of the control shard that it knows.
    pub control_route: Option<ShardRoute>,
    /// Its list, if that is current and has another digest.
    pub list: Option<ServerList>,
}

/// The servers with replicas.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerList {
    /// Identifies the other fields.
    pub digest: u64,
    /// Those that the control leader hears.
    pub servers: Vec<ListedServer>,
    /// The others. They may only be cut off from it.
    pub silent_stores: Vec<StoreId>,
}

/// What the choice of a home depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ListedServer {
    /// The server.
    pub store: StoreId,
    /// It is equal for the servers of one rack.
    pub rack_index: u32,
    /// Whether it has a replica of the control shard.
    pub has_control_replica: bool,
}

/// The senders whose home one server is, or recently was, each with the time since its last heartbeat there.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LivenessReport(pub Vec<(LeaseHolder, Duration)>);
