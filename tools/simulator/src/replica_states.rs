//! Checks that the replicas of a shard have equal states at equal log indexes, whether they applied
//! the log, installed a snapshot or recovered from their disks.

use std::collections::BTreeMap;

use tuplelog_protocol::ids::{LogIndex, ShardId};
use tuplelog_server::engine::Engine;
use tuplelog_state::StateMachine;
use tuplelog_state::control::{ControlMachine, ControlState};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Scenario, Violation, ensure};

/// The hash of every state that has been sampled.
pub(crate) struct ReplicaStates {
    /// Only the indexes that are multiples of this are sampled.
    index_stride: u64,
    hashes: BTreeMap<(ShardId, LogIndex), u64>,
    /// The highest index that a control replica has been seen to apply. `None` without agents.
    control_index: Option<LogIndex>,
    /// The state at `control_index`, until the check of replacements takes it.
    pub new_control_state: Option<ControlState>,
}

impl ReplicaStates {
    pub fn new(scenario: &Scenario) -> Self {
        // The states of a large cluster would take a fifth of the time of its run.
        let index_stride = if scenario.stability.is_some() { 16 } else { 1 };
        let control_index = (scenario.agent_count > 0).then_some(LogIndex(0));
        Self { index_stride, hashes: BTreeMap::new(), control_index, new_control_state: None }
    }

    /// Checks the invariants of the replicas of `engine` that have moved past `checked_indexes`, and
    /// compares their states with earlier samples. Returns the number of comparisons.
    pub fn check_engine(
        &mut self,
        engine: &dyn Engine,
        checked_indexes: &mut BTreeMap<ShardId, LogIndex>,
    ) -> Result<usize, Violation> {
        let mut comparison_count = 0;
        for (shard, index) in engine.list_applied_indexes() {
            if shard == ShardId::CONTROL && self.control_index.is_some_and(|own| own < index) {
                let machine = ControlMachine::restore_snapshot(&engine.audit_state(shard).into());
                self.new_control_state =
                    Some(machine.expect("a new snapshot is valid").get_state().clone());
                self.control_index = Some(index);
            }
            if checked_indexes.insert(shard, index) == Some(index)
                || !index.0.is_multiple_of(self.index_stride)
            {
                continue;
            }
            let hash = xxh3_64(&engine.audit_state(shard));
            if let Some(other) = self.hashes.insert((shard, index), hash) {
                ensure!(other == hash, "two replicas of {shard} differ at index {index}");
                comparison_count += 1;
            }
        }
        Ok(comparison_count)
    }
}
