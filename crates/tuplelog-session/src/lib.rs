//! The client protocol of one process: calls, scatters, large values, checkpoints and replay.
//!
//! A [`Session`] does no I/O and reads no clock. A transport or the simulator carries its messages
//! through [`Endpoint`], starts one [`Call`] at a time, and collects the results as [`Event`]s.
//! `docs/internals/recovery-rules.md` explains the protocol and numbers its rules.
//!
//! This crate depends on `tuplelog-protocol`, `tuplelog-collections` and `tuplelog-router`.

mod agent;
mod call;
mod checkpoint;
mod context;
mod error;
mod event;
mod execution;
mod fetch;
mod model_clock;
mod options;
mod output_sync;
mod process;
mod recovery;
mod session;
mod stall;
mod supervision;
mod transfer;

pub use agent::{AgentEvent, AgentRequest, PeerCheckpointConfig};
pub use call::{
    COLLECTIVE_TAG, Call, CallOutput, Exchange, MESSAGE_FIELD_COUNT, Senders, get_attachment,
};
pub use checkpoint::Durability;
pub use checkpoint::data::{CheckpointData, ChunkSource};
pub use error::{DivergenceCause, Error};
pub use event::{Event, OpenedPart, RecoveryStatistics};
pub use options::{CopyTarget, OpenMode, SessionOptions};
pub use session::Session;
pub use transfer::{StreamedTuple, Transfer, TransferOutput};
pub use tuplelog_router::{Endpoint, Transmit};
