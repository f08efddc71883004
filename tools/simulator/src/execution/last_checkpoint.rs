//! Checks that a `finish` returns only once the last checkpoint of its program is durable (R31).

use tuplelog_protocol::ids::{Digest, Incarnation, ProcessId, Sequence};
use tuplelog_protocol::inspect::{ProcessFilter, ProcessState};
use tuplelog_session::Session;
use tuplelog_state::control::ControlState;

use crate::program::SPACE_NAME;
use crate::{Violation, ensure};

/// The last checkpoint that an execution has saved or restored.
pub(crate) struct LastCheckpoint {
    process: ProcessId,
    incarnation: Incarnation,
    sequence: Sequence,
    digest: Digest,
    /// Whether the original of a standby may have committed a later one.
    is_of_standby: bool,
    is_restored: bool,
}

impl LastCheckpoint {
    pub fn new(session: &Session, data: &[u8], is_restored: bool) -> Self {
        Self {
            process: session.process_id(),
            incarnation: session.incarnation(),
            sequence: session.sequence(),
            digest: Digest::compute(data),
            is_of_standby: session.is_standby(),
            is_restored,
        }
    }

    /// Returns whether `state` has the `finish` of the execution, without which it checks nothing.
    pub fn check_is_durable(&self, state: &ControlState) -> Result<bool, Violation> {
        let filter = ProcessFilter::Space(SPACE_NAME.into());
        let rows = state.list_processes(&filter, ProcessId(self.process.0 - 1)).unwrap_or_default();
        let Some(row) = rows.first().filter(|row| {
            (row.id, row.incarnation) == (self.process, self.incarnation)
                && matches!(row.state, ProcessState::Finishing | ProcessState::Finished)
        }) else {
            return Ok(false);
        };
        let is_durable = row.checkpoint.is_some_and(|durable| {
            let sequence = durable.mark.sequence;
            let is_later =
                sequence > self.sequence || (self.is_restored && sequence == self.sequence);
            durable.digest == self.digest || (self.is_of_standby && is_later)
        });
        ensure!(
            is_durable,
            "R31: {:?} has finished with the checkpoint {:?}, and its last one follows call {}",
            row.name,
            row.checkpoint.map(|durable| durable.mark),
            self.sequence
        );
        Ok(true)
    }
}
