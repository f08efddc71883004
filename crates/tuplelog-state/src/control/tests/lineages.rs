//! Which incarnations a process remembers as the authors of peer checkpoints.

use super::*;

#[test]
fn author_of_the_restored_checkpoint_outlasts_any_number_of_crashes_in_the_replay() {
    let mut state = create_state();
    let token = state.open_next("worker").unwrap().lineage.get_current_token();
    let restored =
        Some((CheckpointId { incarnation: Incarnation(1), counter: 1 }, Digest::compute(&[])));
    for _ in 0..20 {
        let Opened { process, incarnation, lineage, .. } = state.open_next("worker").unwrap();
        assert!(lineage.contains(token, Sequence(5)), "incarnation {incarnation}");
        let (frontier, restore_point) = (Sequence(9), Sequence(5));
        let progress =
            RecoveryProgress::Replaying { frontier, replay_bytes: 0, restore_point, restored };
        state
            .run_command(ControlCommand::ReportRecovery { process, incarnation, progress })
            .unwrap();
    }
}
