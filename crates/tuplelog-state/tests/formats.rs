//! Replays the logs in `testdata`, which releases generated, applied and took snapshots of.
//!
//! If a test fails, a change has altered the encoding or the effect of stored data. Never write the
//! files again; see "Formats" in `docs/internals/storage.md`.

use std::collections::BTreeSet;

use bytes::Bytes;
use tuplelog_protocol::codec::{self, Payload};
use tuplelog_state::StateMachine;
use tuplelog_state::chunk::ChunkState;
use tuplelog_state::control::{ControlCommand, ControlState};
use tuplelog_state::tuple::TupleState;

/// Encoded commands, and the snapshot after them.
type Segment = (Payload, Payload);

fn encode_snapshot(state: &impl StateMachine) -> Vec<u8> {
    let mut snapshot = Vec::new();
    state.capture_snapshot().write_to(&mut snapshot).unwrap();
    snapshot
}

fn replay_logs<M: StateMachine>(fixture: &'static [u8]) {
    let logs: Vec<Vec<Segment>> = codec::decode(&Bytes::from_static(fixture)).unwrap();
    for (log_index, segments) in logs.into_iter().enumerate() {
        let mut state = M::default();
        for (index, (Payload(entry), Payload(snapshot))) in segments.into_iter().enumerate() {
            let position = format!("log {log_index}, segment {index}");
            let commands: Vec<M::Command> = codec::decode(&entry).expect(&position);
            assert!(codec::encode(&commands) == entry, "{position}: a command has a new encoding");
            for command in commands {
                state.apply(command, &mut Vec::new());
                state.assert_invariants();
            }
            let restored = encode_snapshot(&M::restore_snapshot(&snapshot).expect(&position));
            assert!(
                restored == snapshot || restored[0] > snapshot[0],
                "{position}: the snapshot has a new encoding, but no new version"
            );
            assert!(
                encode_snapshot(&state) == restored,
                "{position}: a replica that applies the log differs from one that restores the snapshot"
            );
        }
    }
}

#[test]
fn control_logs_of_format_1_apply_as_released() {
    replay_logs::<ControlState>(include_bytes!("../testdata/format-1/control.bin"));
}

#[test]
fn control_logs_of_format_2_apply_as_released() {
    replay_logs::<ControlState>(include_bytes!("../testdata/format-2/control.bin"));
}

#[test]
fn logs_of_release_0_2_apply_as_released() {
    replay_logs::<ControlState>(include_bytes!("../testdata/format-3/control.bin"));
    replay_logs::<TupleState>(include_bytes!("../testdata/format-3/tuple.bin"));
    replay_logs::<ChunkState>(include_bytes!("../testdata/format-3/chunk.bin"));
}

#[test]
fn logs_of_release_0_3_apply_as_released() {
    replay_logs::<ControlState>(include_bytes!("../testdata/format-4/control.bin"));
    replay_logs::<TupleState>(include_bytes!("../testdata/format-4/tuple.bin"));
}

#[test]
fn control_logs_of_format_5_apply_as_released() {
    replay_logs::<ControlState>(include_bytes!("../testdata/format-5/control.bin"));
}

#[test]
fn control_logs_of_format_6_apply_as_released() {
    replay_logs::<ControlState>(include_bytes!("../testdata/format-6/control.bin"));
}

#[test]
fn control_logs_of_format_7_apply_as_released() {
    replay_logs::<ControlState>(include_bytes!("../testdata/format-7/control.bin"));
}

#[test]
fn tuple_logs_of_format_5_apply_as_released() {
    let logs = include_bytes!("../testdata/format-5/tuple.bin");
    replay_logs::<TupleState>(logs);
    restore_increments(logs, include_bytes!("../testdata/format-5/tuple-increments.bin"));
}

#[test]
fn tuple_increments_of_releases_restore_the_state_of_their_log() {
    restore_increments(
        include_bytes!("../testdata/format-3/tuple.bin"),
        include_bytes!("../testdata/format-3/tuple-increments.bin"),
    );
    restore_increments(
        include_bytes!("../testdata/format-4/tuple.bin"),
        include_bytes!("../testdata/format-4/tuple-increments.bin"),
    );
}

fn restore_increments(logs: &'static [u8], chains: &'static [u8]) {
    let (logs, chains) = (Bytes::from_static(logs), Bytes::from_static(chains));
    let logs: Vec<Vec<Segment>> = codec::decode(&logs).unwrap();
    for (segments, chain) in logs.iter().zip(codec::decode::<Vec<Vec<Payload>>>(&chains).unwrap()) {
        let increments = Vec::from_iter(chain[1..].iter().map(|increment| increment.0.clone()));
        let state = TupleState::restore_snapshot_chain(&segments[0].1.0, &increments).unwrap();
        let expected = TupleState::restore_snapshot(&segments.last().unwrap().1.0).unwrap();
        assert!(encode_snapshot(&state) == encode_snapshot(&expected));
    }
}

/// Replicas restore the snapshots of different segments, and apply the rest of the log and then a
/// command of the current format.
#[test]
fn control_replicas_agree_after_an_upgrade_whichever_snapshot_they_restored() {
    let fixtures: [&[u8]; _] = [
        include_bytes!("../testdata/format-2/control.bin"),
        include_bytes!("../testdata/format-3/control.bin"),
        include_bytes!("../testdata/format-4/control.bin"),
        include_bytes!("../testdata/format-5/control.bin"),
        include_bytes!("../testdata/format-6/control.bin"),
        include_bytes!("../testdata/format-7/control.bin"),
    ];
    let decode_logs = |fixture| codec::decode::<Vec<Vec<Segment>>>(&Bytes::from_static(fixture));
    for segments in fixtures.into_iter().flat_map(|fixture| decode_logs(fixture).unwrap()) {
        let snapshots = (0..segments.len()).map(|index| {
            let mut state = ControlState::restore_snapshot(&segments[index].1.0).unwrap();
            let entries = segments[index + 1..].iter().map(|(Payload(entry), _)| entry);
            let commands = entries.flat_map(|entry| codec::decode::<Vec<_>>(entry).unwrap());
            for command in commands.chain([ControlCommand::AssignProcesses(Vec::new(), 0)]) {
                state.apply(command, &mut Vec::new());
            }
            state.assert_invariants();
            encode_snapshot(&state)
        });
        assert_eq!(snapshots.collect::<BTreeSet<_>>().len(), 1);
    }
}

#[test]
fn tuple_logs_of_format_1_apply_as_released() {
    replay_logs::<TupleState>(include_bytes!("../testdata/format-1/tuple.bin"));
}

#[test]
fn chunk_logs_of_format_1_apply_as_released() {
    replay_logs::<ChunkState>(include_bytes!("../testdata/format-1/chunk.bin"));
}
