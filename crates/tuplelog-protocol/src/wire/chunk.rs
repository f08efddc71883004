//! Large values and checkpoints, and the messages that release their chunks.

use serde::{Deserialize, Serialize};

use crate::ids::OutboxPosition;
pub use crate::stored::chunk::*;

/// The oldest part of the outbox of a tuple shard: chunks of tuples that the shard has freed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleaseBatch {
    /// The freed values.
    pub values: Vec<ChunkedValue>,
    /// Acknowledging this position removes `values` from the outbox.
    pub end: OutboxPosition,
}
