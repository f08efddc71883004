//! What replication needs from a state machine.

use std::io;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tuplelog_protocol::codec::DecodeError;
use tuplelog_protocol::ids::PayloadId;

/// Tells the replica which payloads the state refers to. The state itself never holds their bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PayloadChange {
    /// Keeps the contents of a `Payload` of the command that is being applied, under an id that is
    /// higher than every earlier one. The bytes are not empty.
    Retain(PayloadId, Bytes),
    /// The state no longer refers to this payload.
    Release(PayloadId),
}

/// A deterministic state machine. Its `Default` value is the state of a new shard.
pub trait StateMachine: Default + Send + 'static {
    /// One logged change. A log entry holds many.
    type Command: Serialize + DeserializeOwned + Send;
    /// What the leader needs in order to answer.
    type Output: Send;

    /// Applies a committed command, and appends its effects on payloads to `payload_changes`.
    fn apply(
        &mut self,
        command: Self::Command,
        payload_changes: &mut Vec<PayloadChange>,
    ) -> Self::Output;

    /// Starts to load what applying `commands` will touch into the cache of the processor.
    fn prefetch_commands(&self, _commands: &[Self::Command]) {}

    /// Returns the number of rows that apply has visited since the previous call, apart from those
    /// that the commands contain. A short command can visit many, so the length of a log does not
    /// bound the time of its replay.
    fn take_visited_row_count(&mut self) -> u64 {
        0
    }

    /// Captures the state without a pause that grows with the number of tuples.
    fn capture_snapshot(&self) -> Box<dyn StateSnapshot>;

    /// Rebuilds the state from what [`StateSnapshot::write_to`] wrote. The result must not hold on
    /// to `snapshot`.
    fn restore_snapshot(snapshot: &Bytes) -> Result<Self, DecodeError>;

    /// Captures what has changed since the previous call, or else since the state was created or
    /// restored. A machine with a small state captures all of it.
    fn take_increment(&mut self) -> Box<dyn StateSnapshot> {
        self.capture_snapshot()
    }

    /// Rebuilds the state from a snapshot and the output of each later [`Self::take_increment`].
    fn restore_snapshot_chain(base: &Bytes, increments: &[Bytes]) -> Result<Self, DecodeError> {
        Self::restore_snapshot(increments.last().unwrap_or(base))
    }

    /// Panics if a counter or a cross-reference is wrong. It visits the whole state, so it is for
    /// debug builds and tests.
    fn assert_invariants(&self) {}

    /// Estimates the memory that the state occupies, without visiting its tuples.
    fn estimate_memory_bytes(&self) -> u64;

    /// Does a bounded amount of work on derived data, such as building an index, and returns
    /// whether more remains. No output depends on when or whether this is called.
    fn perform_maintenance(&mut self) -> bool {
        false
    }
}

/// A state at one log index, which another thread writes while the original moves on.
pub trait StateSnapshot: Send {
    /// Writes the state. Equal states write equal bytes.
    fn write_to(&self, writer: &mut dyn io::Write) -> io::Result<()>;
}
