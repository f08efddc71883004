//! Proposes the commands that free garbage, one at a time.
//!
//! Each deletion of a space restarts the sweep of `CollectGarbage`, so under frequent deletions that
//! never reaches the newer tuples. The leader therefore completes an interrupted sweep separately.

use tuplelog_protocol::ids::TupleId;
use tuplelog_state::tuple::TupleCommand;

use super::TupleService;
use crate::Leader;

#[derive(Debug, Default)]
pub(super) struct GarbageCollector {
    is_collecting: bool,
    is_sweeping: bool,
    /// The sweep cursor of the state after the previous command.
    last_cursor: Option<TupleId>,
}

impl GarbageCollector {
    pub fn handle_applied(
        &mut self,
        leader: &mut impl Leader<TupleService>,
        command: &TupleCommand,
    ) {
        let cursor = leader.state().get_sweep_cursor();
        let last_cursor = std::mem::replace(&mut self.last_cursor, cursor);
        let next_cursor = match *command {
            TupleCommand::CollectGarbage => return self.is_collecting = false,
            TupleCommand::SweepTuples(next_cursor) => next_cursor,
            TupleCommand::ApplyFeed(_) if !self.is_sweeping && cursor < last_cursor => last_cursor,
            _ => return,
        };
        self.is_sweeping = next_cursor.is_some();
        if self.is_sweeping {
            leader.propose(TupleCommand::SweepTuples(next_cursor), None);
        }
    }

    pub fn propose_if_needed(&mut self, leader: &mut impl Leader<TupleService>) {
        if !self.is_collecting && leader.state().has_garbage() {
            self.is_collecting = true;
            leader.propose(TupleCommand::CollectGarbage, None);
        }
    }
}
