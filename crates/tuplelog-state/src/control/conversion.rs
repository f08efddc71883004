//! Converts the final state of a log of the formats 1 to 7.

use tuplelog_migration::control as old;
use tuplelog_protocol::codec;

use super::ControlState;

/// TODO: convert the other tables once their rows are final.
pub(super) fn convert_state(state: &old::ControlState) -> ControlState {
    let (tables, mut state) = (state.copy_migrated_tables(), ControlState::default());
    state.tables.cluster = codec::decode(&codec::encode(&(&tables.cluster, [(); 0].as_slice())))
        .expect("the encoding has only gained `drained_stores`, which starts empty");
    state
}
