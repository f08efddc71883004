//! What a host reports to its server.

use bytes::Bytes;
use tuplelog_protocol::cluster::ShardRoute;
use tuplelog_protocol::codec::DecodeError;
use tuplelog_protocol::ids::{LogIndex, ShardId, StoreId, Term};
use tuplelog_storage::{IoError, OpenError};

/// Something that happened on a host. `O` is the output of a command, and `T` is the token that the
/// caller attached to its request.
#[derive(Debug)]
pub enum Event<O, T> {
    /// The replica leads, and its state includes every entry of earlier terms.
    LeadershipStarted {
        /// The shard.
        shard: ShardId,
        /// The term of the leadership.
        term: Term,
    },
    /// The replica no longer leads. The tokens of its proposals and confirmations are dropped; the
    /// proposals may still commit.
    LeadershipEnded {
        /// The shard.
        shard: ShardId,
    },
    /// The leader, the term or the voters of a shard changed.
    RouteChanged(ShardRoute),
    /// A proposal of the current leadership was applied. Proposals apply in order.
    Applied {
        /// The shard.
        shard: ShardId,
        /// The entry that holds the command.
        index: LogIndex,
        /// The token of the proposal.
        token: T,
        /// The output of the command.
        output: O,
    },
    /// A quorum confirmed the leadership, and the state includes everything that was committed
    /// before the request.
    Confirmed {
        /// The shard.
        shard: ShardId,
        /// The token of the request.
        token: T,
    },
    /// A read of a payload ended. Every read ends, in any order.
    PayloadRead {
        /// The shard.
        shard: ShardId,
        /// The token of the read.
        token: T,
        /// `None` if the replica does not have the payload, or its copy is corrupt.
        payload: Option<Bytes>,
    },
    /// The host has stopped for good, and yields nothing more.
    StoreFailed(StoreFailure),
}

/// Why a host cannot open or continue.
#[derive(Debug, thiserror::Error)]
pub enum StoreFailure {
    /// The log cannot be opened.
    #[error(transparent)]
    Open(#[from] OpenError),
    /// A write or a sync failed.
    #[error(transparent)]
    Io(#[from] IoError),
    /// A peer knows of writes that neither the disk nor its rollback marker has.
    #[error("the log is an old copy: store {peer} has seen later writes to shard {shard}")]
    Stale {
        /// The shard whose peer has the evidence.
        shard: ShardId,
        /// That peer.
        peer: StoreId,
    },
    /// A replica and all its peers are old copies, and a store that they do not know has continued from
    /// them. Either side may have acknowledged writes, so an operator has to choose one.
    #[error("shard {shard} was restored from a backup, but store {peer} has later writes to it")]
    Forked {
        /// The shard.
        shard: ShardId,
        /// The store that has joined it after the backup.
        peer: StoreId,
    },
    /// Synced data of a replica that has no other copy fails its checksum.
    #[error("an entry or the snapshot of shard {shard} is corrupt, and replica_count is 1")]
    CorruptReplica {
        /// The shard.
        shard: ShardId,
    },
    /// A write waits for free space, and nothing will free any.
    #[error("the disk is full")]
    OutOfSpace,
    /// A record has a valid checksum, but this release cannot decode it.
    #[error("cannot recover shard {shard}: {cause}; run the release that wrote it")]
    Undecodable {
        /// The shard.
        shard: ShardId,
        /// What failed.
        cause: DecodeError,
    },
}

/// What a server with replicated shards does after a [`StoreFailure`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecoveryAction {
    /// It stops and keeps its data.
    Stop,
    /// It removes the rollback markers of the store and opens it again. Each replica then has to be
    /// verified by its peers, and those that have lost data are retired.
    DiscardRollbackMarkers,
    /// The whole directory is old or unusable, so the server rejoins empty under a new store id.
    RetireStore,
}

impl StoreFailure {
    /// Returns what the server does next.
    pub fn get_recovery_action(&self) -> RecoveryAction {
        match self {
            Self::Open(OpenError::Stale { .. } | OpenError::Corrupt(_)) => {
                RecoveryAction::RetireStore
            }
            Self::Stale { .. } => RecoveryAction::DiscardRollbackMarkers,
            _ => RecoveryAction::Stop,
        }
    }
}
