//! The commands of format 1, and the tag that tells later formats from them.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tuplelog_protocol::call::CallHeader;
use tuplelog_protocol::control::{
    JobChange, OpenGuard, RecoveryProgress, ServerChange, SpaceTableVersion,
};
use tuplelog_protocol::ids::{
    Incarnation, JobId, PlacementVersion, ProcessId, ShardId, SpaceId, StoreId,
};

use super::migration::Migrate;
use super::values::{
    AgentDescriptor, CheckpointManifest, ClusterSettings, ExitReport, JobSpec, LeaseExpiry, Open,
    PlacementChange, ServerDescriptor, SpaceLimits, SpaceSettings,
};
use crate::control::{self, ControlCommand};

/// The index of [`Command::Format2`].
const FORMAT_2_TAG: u32 = 17;

/// A command that release 0.1 logged. Only decoding creates one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Format1Command(pub(super) Box<Command>);

/// A command in the log. Format 1 has no version number, so each later format is one more variant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Command {
    UnguardedOpen(Open),
    ReportRecovery(ProcessId, Incarnation, RecoveryProgress),
    CommitCheckpoint(ProcessId, CheckpointManifest),
    Spawn(CallHeader, String, Vec<String>),
    Finish(ProcessId, Incarnation),
    ReportExit(ExitReport),
    SubmitJob(u64, JobSpec),
    ChangeJob(JobId, u64, JobChange),
    UnguardedCreateSpace(String, SpaceSettings),
    SetSpaceLimits(SpaceId, SpaceLimits),
    DeleteSpace(SpaceId),
    EndSuspension(JobId, u64),
    RegisterAgent(AgentDescriptor),
    ExpireLeases(LeaseExpiry),
    Cluster(ClusterCommand),
    Open(Open, OpenGuard),
    CreateSpace(String, SpaceSettings, SpaceTableVersion),
    Format2(#[serde(with = "ControlCommand")] ControlCommand),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum ClusterCommand {
    Bootstrap(ClusterSettings, StoreId),
    RegisterServer(ServerDescriptor),
    ChangeServer(StoreId, ServerChange),
    ForgetServer(StoreId),
    Place(Vec<PlacementChange>),
    Converge(Vec<(ShardId, PlacementVersion)>),
}

impl Migrate for ClusterCommand {
    type Current = control::ClusterCommand;

    fn migrate(self) -> Self::Current {
        use control::ClusterCommand as Current;
        match self {
            Self::Bootstrap(settings, store) => Current::Bootstrap(settings.migrate(), store),
            Self::RegisterServer(descriptor) => Current::RegisterServer(descriptor.migrate()),
            Self::ChangeServer(store, change) => Current::ChangeServer(store, change),
            Self::ForgetServer(store) => Current::ForgetServer(store),
            Self::Place(changes) => Current::Place(changes.migrate()),
            Self::Converge(versions) => Current::Converge(versions),
        }
    }
}

// `remote = "Self"` makes the derived encoding of `ControlCommand` a pair of inherent functions,
// which `with` finds before these implementations.
impl Serialize for ControlCommand {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct Body<'a>(#[serde(with = "ControlCommand")] &'a ControlCommand);

        match self {
            Self::Format1(command) => command.serialize(serializer),
            _ => serializer.serialize_newtype_variant(
                "Command",
                FORMAT_2_TAG,
                "Format2",
                &Body(self),
            ),
        }
    }
}

impl<'de> Deserialize<'de> for ControlCommand {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(match Command::deserialize(deserializer)? {
            Command::Format2(command) => command,
            command => Self::Format1(Format1Command(Box::new(command))),
        })
    }
}
